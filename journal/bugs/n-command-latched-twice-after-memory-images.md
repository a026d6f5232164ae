# New: a command was latched twice after nodes went back with their memory

Found by the simulator. It is fixed.

- **How it showed.** One seed of a draft failed with "the command of request 256 is not latched at most once", and later changes hid it. A wider search with `--images --standby` met it again at seed 2671, and a false answer at seed 2634.
  A storm with a crowd of clients, frequent images and one-way cuts failed in 7 of its first 16 seeds.
- **Cause.** "Latched" waited for a commit, but "never" came from the controller's memory. A controller that is put back keeps its epoch and forgets its last commands. Until it heard a recorder, it answered "never" for a command that was
  in the log. The client then made a second attempt, as it should. Pulses are commands, so they had the same fault.
- **Fix.** A refusal is a record in the log, and "never" waits for its commit. Every later log goes on from that entry. A writer of the same epoch that has made that entry has also refused the command, and a writer of another epoch takes no such ticket.
  This replaces the wait for two recorders to take up a new epoch.
- **Cost.** "Never" comes one commit later. While nothing is committed, a command that has been sent stays in doubt, since the controller cannot tell whether it has been put back.

| Other option | What goes wrong |
|---|---|
| Wait for any commit after the ticket has ended | A controller that is put back can make the same entries again. The command may lie just beyond them, on one disk, and the next leader adopts it. |
| Keep one id through a client's attempts, and latch no id twice | A client that gives up has still been told "never" for a command that was carried out. |

## A second fault of the same kind

We found it by reading. "Latching a command ends all tickets" compared times on the controller's clock. If that clock goes back while the log is idle, the epoch goes on, and a ticket from the abandoned time lies in the future.
A command that the network held back was then latched after a later command, or long after its lease.

A ticket now names its series, which is made from the last command's checksum and the time of the last thaw. A count of commands would not do, since two lives of a controller can reach one count by different commands. A wrong series only keeps a command from being latched.
The refusal still waits for the ticket's end, because a series from an abandoned life can come again. The four bytes were taken from the two verdicts' checksums, which now have 48 bits, so the cells of stored plans are large enough.

## Trains

Counted trains do not have this fault. A driver never forgets a train on a controller's word, and what has been latched is only in the log. The new test of trains passed before the fix too.

## Tests

In the simulator's `sets`, each of these failed without its fix:

- `a_controller_that_is_put_back_does_not_deny_a_command_that_it_has_latched`
- `commands_keep_their_promises_while_their_controller_is_put_back_again_and_again`
- `a_command_from_before_its_controller_was_put_back_does_not_follow_a_later_one`
- `a_controller_that_finds_its_clock_put_back_takes_no_ticket_from_before_that`

The test of trains is `a_train_is_latched_once_although_its_controller_is_put_back_with_its_memory`.
