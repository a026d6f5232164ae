# K152: a frozen keeper delayed all copies

Found by model-run outside testing.

- **How it showed:** Sound keepers got a copy only every 11 to 15 s.
- **Cause:** One round waited for all keepers.
- **Fix:** Each keeper has rounds of its own.
- **Test:** `a_frozen_keeper_delays_no_copy_to_another`, on a simulated clock.
- **Cost and limits:** None.
