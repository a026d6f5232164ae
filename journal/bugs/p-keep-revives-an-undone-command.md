# `--keep` revived a command that a restore had undone

Found by model-run outside testing.

- **How it showed:** "undone by a restore" became "at tick 55" once the floor had passed the restore.
- **Cause:** A plan below the floor forgets where its inputs ended, and an unknown end counted as no end.
- **Fix:** The next plan's first tick and the reach of the old plan's volumes still bound that end. A tick between them is "perhaps undone".
- **Test:** `a_command_that_a_restore_has_undone_stays_undone_once_its_plan_is_forgotten`.
- **Cost and limits:** That doubt. Keeping every input's end would let `past.bin` grow with each change again.
