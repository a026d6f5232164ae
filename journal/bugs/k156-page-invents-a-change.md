# K156: the page listed a change at the first tick of each page of a signal's past

Found by model-run outside testing.

- **How it showed:** A value that had held for over ten minutes had a change every 30,000 ticks.
- **Cause:** The page's first value had no value before it to compare with.
- **Fix:** It reads one tick more, and gives an unchanged first value as `held`.
- **Test:** `the_first_tick_of_a_page_is_a_change_only_if_the_tick_before_had_another_value`. `web/test/checks.test.js` gives a browser such a page as a canned answer, since a run takes ten minutes to have one.
- **Cost and limits:** `changes[]` may now be empty although the signal has a value.
