# K38: a bundle for one area read all areas through the console

Found by model-run outside testing of 0.5.0.

- **How it showed.** The manual stated it as a limit.
- **Cause.** Any area's signature admitted a token to every path.
- **Fix.** A path's own areas decide. The routes for the whole railway need all of them, since a filtered answer could call a railway with a dead area healthy. The denial is an event in the bundle's own area.
- **Test.** `a_railways_console_goes_by_the_areas_that_are_asked`.
