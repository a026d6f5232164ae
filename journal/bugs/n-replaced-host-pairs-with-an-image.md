# New: a replaced host and one old disk made saved ticks anew

Found by model-run outside testing, in 2 runs of 2. It came with [the write-off](d9-second-recorder-cannot-restart.md), so 0.4.0 does not have it.

A and B write C off, and an image of A is taken. B dies and is replaced, C comes back, and all three save more. After a power cut A is put back from the image, and starts beside the *old* B before the others are up. The two have one write-off,
and the image knows of no replacement, so they go on. Over 100 exported ticks got other values. Once the others were back, the zone refused to start.

## Cause

A write-off ends when both holders have answered C's start. The new machine answered in the old one's place.

The pair cannot tell: it has just the disks that a power cut before the replacement would have left. We first concluded that a fix must give up that start, or ask a fourth party. But the zone can tell *at the replacement*, when
B's is the one lost disk and so A's is true.

## Fix

Rule 23. A stores which machine holds the write-off beside it, until it hears C serve again. No other machine counts in that seat meanwhile, unless its bundle was written by `replace --wiped`. In a linked zone, a recall ends the wait too.
`replace` asks the peers by the same rule, so that it does not revoke the key of the one machine that could end the write-off.

| Idea | Why not |
|---|---|
| Only `replace` checks | The zone may be stopped, or write C off between `replace` and the new machine's start. |
| Go by A's own write-off | C's start ends that at A alone. And A may have caught up on a disk from before it, so a start notes a peer's too. |
| Only the new machine waits | With a copy of the old disk it answers a C that has slept, and A and C go on. |
| Bar any replacement with an empty disk | It may have lost that disk itself, with the write-off on it. That is a covered fault, and must heal by itself. |
| Put the generation into the start numbers | A new plan's stores must begin with the same numbers, and hosts may not yet know the same generations. |
| Other hosts store the replacement, and a pair must hear one | Three hosts have none, and a pair would wait whenever its other neighbours died with C. |

Model-run outside testing found three faults in the first version:

| Fault | Now |
|---|---|
| The new machine had a copy of B's data, and A had lost its disk, so no peer knew of the write-off. A confirmed `set` was lost. | The new machine's own disk counts too. |
| `replace` let B pass while it still ran. Its successor was then barred, and we advised wiping one of the last two disks. | It is refused, and the advice is to move the data. |
| A power cut just after C's return, before A had polled it, barred a replacement for nothing. | C's disk tells that it has served, unless that was in a reading of stopped data, perhaps beside a stand-in for B. |

## Cost

After two deaths in a row, someone must start the second host again, or say that its data is gone. If that word is untrue, the bug is back.
A store's flags grow from one byte to at most 15.

## Tests

`service/files/replaced.rs`, on real processes, where `164cd25` loses a confirmed `set`. In `quorum`, `linked/replacements.rs` has a script that loses a value without each part of the rule, and a kind of storm. The model check has the
fault `Replace`, and finds the loss in 15 steps without the rule.
