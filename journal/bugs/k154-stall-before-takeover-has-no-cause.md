# K154: an outage that a takeover ended had no cause

Found by model-run outside testing.

- **How it showed:** `events` said `1 stream stalled for 3 s`, and named no fault.
- **Cause:** A fault that a takeover had made up for was no suspect, even for the time before the takeover.
- **Fix:** It counts until the takeover.
- **Test:** `a_stall_that_a_takeover_ends_has_the_takeovers_cause`.
- **Cost and limits:** None.
