# Commands that are carried out now or never

## Problem

A `set` waited in its feeder's queue until the controller took it, whatever had become of its client. In model-run outside testing, a route was requested and then
cancelled during a stall. All four commands timed out. When the stall ended they were all latched, and since each input had its own queue, the cancel came no later than
the request, and the route stayed set. A bad bit in a feeder could also latch any value, since nothing tied an offer to a client.

Three earlier fixes had each added a rule to the feeder: [tickets](bugs/n-late-set-undoes-a-confirmed-one.md), [precedence for far clients](bugs/n-far-set-starves.md), and
[a look at the client's socket](bugs/n-http-set-outlives-its-client.md).

## Options

These were settled by argument, and only the last was built.

| Option | What goes wrong |
|---|---|
| The feeder withdraws a command when its connection closes | A close need not arrive: the client may be cut off, or the console paused. The feeder would also still be trusted for the value and the answer. |
| The command carries the client's whole time-out as a deadline | That covers a time-out, but not a hang-up. |
| The client keeps renewing one command | "Never" is then not final, so nobody but the client can ask for the outcome. |
| The feeder numbers its tickets, and the controller takes several commands in a tick | It cannot tell two concurrent commands from one that was given up and one that followed it. Those need different ticks. A bad bit in a number could also shut out all later commands. |
| Short attempts that never change, each under a ticket that the controller gives and judges | Chosen. |

[The manual](../docs/internals/commands.md) has the rules. One of them, that latching a command ends all tickets, replaces the feeder's tickets, their precedence, the terms and the chained offers.
An attempt can safely be sent again, so a takeover or a feeder's death now gives a true answer where it gave "not confirmed". The same request lets a supervisor learn the outcome later.

## A pulse needs no new record

We expected a new kind of record, and a mark in the volumes so that a restore would not take a pulse for the held value. Logging the next tick's plain record in the same
entry does it all: no log can end on a pulse. Recovery, backups and changes are untouched. A pulse is refused at the last tick before a hold, since its end would overrun that.

## What it costs

A controller latches one command a tick, where each input could. Measured over HTTP on one controller, alternating release `18f93c1f` and an optimised debug build of
this, three times each, at a load of 60 on 32 cores:

| ms | Before | After |
|---|---|---|
| Median of 100 single commands | 38, 40, 40 | 37, 42, 40 |
| Slowest of those | 57, 55, 58 | 53, 57, 62 |
| 16 inputs at once | 43, 77, 66 | 345, 346, 340 |

The order holds for any two inputs of a controller. If no equation joins them, and one has stalled for ten minutes while the other ran on, the first stays ten minutes behind. A command to it
then waits for ten minutes after each command to the other, and `set` names that cause. A controller cannot know whether two of its inputs meet on some other controller, so it does not guess.
The planner knows, and could tell it.

## Wrong guesses

- We first kept only each input's last command in a snapshot. The simulator then left a waiting client with no outcome: two commands were in flight, their verdicts were lost, and the controller restarted.
  A snapshot now has the last two, in a form that older snapshots also satisfy.
- We meant a new leader to say "never" as soon as it had its log back. But a writer may start on a settled log before two recorders have taken up its epoch, and an older epoch's last entries may then still
  come back. We found that by reading, and made it wait. That was [not enough](bugs/n-command-latched-twice-after-memory-images.md), so a refusal is now logged.
- We meant to give no ticket while an input's readers stand still. A slow region's readers stand still for over a lease between any two ticks, and a ticket that is given after one tick ends before the next. So
  attempts go on through such a stall, and the controller judges at the moment of the latch.

## Outcomes that outlast the controller

At first only a controller could settle a doubt, so a change, a restore, or two more commands and a restart left it open for good. In 30 changes under five clients, one latched command lost its verdict, and the new
plan's supervisor then refused its report, so `events` did not even list it. We had assumed that the history keeps each command's id. Only the journal did: sealing a volume dropped it.

| Option | What goes wrong |
|---|---|
| Look for the value in the input's ticks | Another command may have set the same value. |
| Carry each input's last commands into the next plan | Any fixed number can be used up, and backups would have to carry them too. |
| Volumes list their commands, and the supervisor looks them up | The supervisor's file of doubts is in no backup, and a change may retire its host. |
| Volumes list their commands, the doubt is an event, and `events` looks it up | Chosen. Events and volumes already survive everything. |

Each volume repeats every input's last number, so a search reads about log n volumes, and "never" needs only the last. The list is appended to the index, where the last release passes over it. It is kept out of the digest by which
recorders compare volumes: a recorder that lagged at an upgrade would have found the old release's volume to differ from its own entries. A second recorder checks that each listed command is in its log, but not that the list is whole.

## A false "never" from a copy

`chaos` began to report a change of an input that no `set` explained, in 2 of 5 runs of one build and none of 13 of another. We first suspected the new leader's verdict, and then a retry inside the HTTP library. The times gave it away.
A command was latched just before a `stop`, and its client went on asking the old port for a second. Within that second `chaos` started a rewound copy of the run, with the same ports and token, and the copy truthfully said "never".
A verdict now counts only if the client's own run has neither stopped nor started again since the attempt began.

## Independent storms

A second model-written test had five clients give unique values by `set` and HTTP, with time-outs, kills and hang-ups, and compared each answer with the exported inputs. It ran for 430 s through kills, pauses, cuts, switches, a paused console,
3,700 flipped bits in feeders, 30 changes, 7 stops and 18 restored backups. Of 8,830 latched commands and 955 refusals, no answer was false, none was out of order, and no pulse lasted for two ticks.

## What cannot be known

- A client whose connection breaks after it has sent a command sees the same whether the command or the verdict was lost. That is the answer "in doubt".
- A machine that is frozen together with its clock, with a command on offer, wakes in the same state as one that was never frozen. It may latch the command at its first trigger, before it has heard a recorder's clock.
  The client has been told "in doubt".


## Checks of the tests

We switched off ten rules, one at a time, and ran `sim/tests/sets.rs`. Seven failed at once. Two did not: that a command ends all tickets, and that a verdict waits for the commit. Each now has a test that fails without it.
The wait for two recorders to take up a new epoch had no such test, and has since been replaced.

On four hosts, the controller's host was killed three times under four clients. Of 232 commands, 220 gave the log's tick, seven were not set and are not in the log, and five were in doubt. `events` later gave all five the outcome that the log has.
