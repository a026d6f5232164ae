# A doubt was promised an outcome, and lost with a failing disk

Found by model-run outside testing.

- **How it showed:** `set` said that `events` would have the outcome. The host's writes had failed, it was switched off, and `events` had no word of the command.
- **Cause:** The host only warned if it could not keep the doubt's file.
- **Fix:** It answers 503, and still follows the doubt while it runs. The client tells the next host, or else promises nothing.
- **Test:** `a_host_that_cannot_keep_a_doubt_does_not_promise_its_outcome`.
- **Cost and limits:** None.
