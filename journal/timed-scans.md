# A scan has its time, and a move keeps a source

## The problem

Three of the manual's wrong answers were trains that were repeated or missed, and trains were in 54 of 602 bug titles. Two mechanisms guessed what somebody could have stated.

- `lockstep field` dated a line by when its pipe was last empty. It asked the kernel whether the writer had had room, by `/proc`, `sock_diag` and the sizes of terminals. A backlog still had no true time, so [both possible guesses were built](bugs/s-paused-new-driver-repeats-trains.md): one repeated trains, and the other lost them.
- `change` asked the old and the new drivers for their counts over HTTP, now and then, and worked out which counts were the same train. [Only the leader can know that](bugs/s-move-repeats-what-each-old-driver-missed.md).

## What we built

**Each line has `@taken_ms`**, from `CLOCK_BOOTTIME`. One rule then replaces the backdated boots and the two kinds of first mark: *no train counts in a scan from before the watch could have begun*. For a successor that is its predecessor's last scan. For a new watch it is the time in the host's catalogue.

**A new source has no mark.** It joins beside the source that stays, as a replaced host's does. If none stays, the leader's ordinary break latches one substitute, and `change` lists those inputs first. `change` no longer talks to drivers or waits for them.

## Options

| Question | Option | Verdict |
|---|---|---|
| The key | `taken_ms` | An input may have that name. `@` is in no Lustre name, and exports use it already. |
| A line with no time | Date it by its arrival | That is the old path, with its repeats. Refused. |
| A time that goes back | Raise it to the last one | That would make a reading younger than it is. Refused. |
| A time far in the past, such as seconds for milliseconds | Refuse it | It looks just like a backlog, whose trains must count. So it expires, and stderr names the cause once scans have been late for a second. |
| A slewed boot clock | Add a ninth to the whole wait | A backlog of 5 s would be dated 0.55 s early, and a successor would skip real trains. We add a ninth of at most the lease, since no older reading is latched. |
| The successor's limit | When its predecessor last *wrote* | A predecessor that dies in the middle of a backlog would take the rest of a fifo's trains with it. |
| The pipe's size | 1 MiB, as before | A program that never sleeps keeps it full, so its lines are as old as 1 MiB takes to parse. That was why the pipe was narrowed by its fullness. |
| | The default of 64 KiB | A pause of 150 ms would block a program with lines of 20 KB. |
| | 32 of the longest line so far | Chosen. It needs no look at the pipe. |
| A new source's mark | The old total, with a count that begins when the plan is published | It would latch each train of a new driver that is paused after a move, where a break stands for them all. But sensors may differ by 100 ms, and nothing keeps the publication that long after the last ledger, so it can repeat a train. |
| A move that keeps no source | Refuse it | A deployment with no standbys could never move a controller. |

## What it costs

- Each program adds one field to its lines.
- A move with no standby, a move of both instances, and a rename each latch one marked substitute. Before, they mostly latched none.
- A train that only a retiring driver or only a future driver has seen is no longer latched, if the driver that stays has kept watch. That driver has then slept through the train, which is a stated limit.
- A new driver that starts while its host is down skips its backlog, since no cell says how far its predecessor came. Its break stands for those trains.

## Open

An outside script floods one driver of 40 controllers with empty lines for 3 s. On a busy machine, 3 of 8 runs substituted exactly 6 ticks of a clear track, and 0 of 4 did on 0.6.0, which ran in turn with the last four. The cause is not found.
The first suspects are the short cut for a line that repeats the last, and the limit of 2 ms on one turn of parsing, both of which this change deleted.

A second try did not show it: 0 of 12 floods of 3 s, on three cores beside a build, and half of them beside six busy loops too. 0.6.0 had 0 of 12 as well. The driver took 0.7 to 1.3 million timed lines a second, where 0.6.0 took
2.7 to 3.9 million empty ones. So a full pipe is about 3 ms of work, and the short cut is unlikely to matter. The oldest value was 71 ms old, and the program's longest gap between writes 68 ms. Our guess is now that the
flooding program itself was kept off its processor for over 180 ms, which would make the substitute right. A run that shows it should record that gap.

A Modbus input was moved 24 times, 8 of them beside a build. Each of the 16 moves with no standby latched exactly the one substitute that `change` had listed, and the 8 with a standby that stayed latched none.
A prospect has no devices, so the new host's gateway connects only at the switch. That may be why one earlier move on a busy machine latched two. To connect ahead would put a third master on the unit's line.

A home that a change moves vouches for nothing by itself. So if its standby's host starts the new plan over 240 ms later, there should be a break. That has not been tried at full size.

## Wrong guesses

The first version parsed a whole backlog before it looked for a new catalogue, and so refused every line that named a new input. The old code had looked again after each refusal, by chance. Two tests of moves found that.

We first meant to delete the ports that a host opens ahead of a change. But without them, a program's lines are refused until the new plan runs, so its first reading is late, and a moved link has yet to find its output.
