# K142: an ending host took commands and dropped their events

Found by model-run outside testing.

- **How it showed:** After SIGTERM a host latched commands for up to a second, and confirmed reports and doubts that it never wrote down.
- **Cause:** It closed its logbook first, and a closed logbook dropped notes in silence.
- **Fix:** Every end goes through one place, which kills the controllers, notes the commands that await a report, closes the logbook and copies it. Routes refuse what a closed logbook cannot take. A doubt's file stays until its outcome is noted.
- **Test:** `a_host_that_waits_for_a_keeper_as_it_ends_takes_nothing_that_it_does_not_write_down`.
- **Cost and limits:** An upgrade waits up to 250 ms for the copy, with its nodes running. A confirmation does not wait for the disk's sync, so a power cut can still take a command's operator, but not the command.
