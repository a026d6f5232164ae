# K35: `events` lacked a command that nobody reported

Found by model-run outside testing.

- **How it showed:** A client that died, or whose hosts all stopped, left no event for a command that was latched. `events` exited 0.
- **Cause:** The only source of a command's event was the client's report, although the log has each command's number, id and tick.
- **Fix:** `events` reads the commands of every chain. Feeders tell their supervisor of all commands, and not only of limited bundles'. See [the decision](../commands-from-the-log.md).
- **Test:** `commands_that_no_host_has_noted_are_listed_from_the_saved_inputs`, and `a_set_that_several_hosts_have_noted_is_listed_once`.
- **Cost and limits:** `events` reads an index and two blocks of each volume with a command, and waits 3 s for recorders that are down. That was not timed on a long history. At first a command that was read before its report had no operator, which an existing test showed. A host now notes the senders when it is read.

## What stays: the operator

Model-run outside testing listed each command once, but some dozens in ten runs with no operator, although their clients had lived. We traced 30 in five new runs.

| Commands | What had happened |
|---|---|
| 25 | The host that took them died within a second, and its disk was then lost, put back or never heard again. It copies its notes after one to five seconds. `events` listed a `gap` each time, and exited 1. |
| 4 | All hosts lost power within half a second, on slow disks. |
| 1 | The client was killed, and all hosts lost power 1.3 s later. |

The command is latched before any host has a note of it, so a later acknowledgement of its report would save none of the last five, and not all of the first 25. It would take a note on two disks before each command is passed on,
[which we rejected](../commands-from-the-log.md), or the operator's name in the log's entries, which is a new format. Neither was built. `a_confirmed_command_keeps_its_operator_if_the_host_that_took_it_loses_its_disk_at_once`
and `a_command_keeps_its_operator_if_all_hosts_crash_before_any_has_noted_it` are expected to fail.

Fifteen more runs had 30,633 confirmed commands and 105 outages. `events` listed each command once, and the checker found no outage missing or short. Of 115 commands with no operator, 111 were in a listed `gap`, and four had a killed client and a host that crashed within two seconds.
One of the 111 read `pulse or set`, which that checker does not recognise and notes as missing.
