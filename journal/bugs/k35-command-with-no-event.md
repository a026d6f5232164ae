# K35: `events` lacked a command that nobody reported

Found by model-run outside testing.

- **How it showed:** A client that died, or whose hosts all stopped, left no event for a command that was latched. `events` exited 0.
- **Cause:** The only source of a command's event was the client's report, although the log has each command's number, id and tick.
- **Fix:** `events` reads the commands of every chain. Feeders tell their supervisor of all commands, and not only of limited bundles'. See [the decision](../commands-from-the-log.md).
- **Test:** `commands_that_no_host_has_noted_are_listed_from_the_saved_inputs`, and `a_set_that_several_hosts_have_noted_is_listed_once`.
- **Cost and limits:** `events` reads an index and two blocks of each volume with a command, and waits 3 s for recorders that are down. That was not timed on a long history. At first a command that was read before its report had no operator, which an existing test showed. A host now notes the senders when it is read.
