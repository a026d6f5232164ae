# K151: a start's events went with its disk, with no gap

Found by model-run outside testing.

- **How it showed:** A host lost its disk within five seconds of a start, and `events` exited 0 without that boot's commands.
- **Cause:** The first copy waited 1 to 5 s like any other.
- **Fix:** A boot's first round has no pause, and the commands come from the log.
- **Test:** `commands_that_no_host_has_noted_are_listed_from_the_saved_inputs` has the commands. Only the outside testing's script shows the early copy.
- **Cost and limits:** A disk that is lost before that round ends still leaves no gap.
