# K139: a revocation in one area locked a desk out of all

Found by model-run outside testing of 0.5.0.

- **How it showed.** The console refused a `set` in the area where the bundle was still in force.
- **Cause.** Every area's warden could refuse any request.
- **Fix.** Only the wardens of the path's areas are asked.
- **Test.** `a_railways_console_goes_by_the_areas_that_are_asked`.
