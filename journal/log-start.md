# Starting a controller in three triggers

## Problem

A restart may leave a gap of 300 ms, which is 15 triggers, for the process to start, the log to come
back and the replay to run. A controller acts only at triggers, so each round trip costs 20 ms. The
plain sequence is five: learn the highest epoch, get promises, ask for the entries, offer the adopted
log, see it committed.

## Choice

Two of those can go. A recorder's status cell already shows its promise, so the first trigger knows
which epoch to ask for. And a recorder that promises shows the end of its log at once, unasked, so
the entries arrive with the promise. All three recorders send, and any whose log has the adopted
epoch will do. That triples the read-back, during a start only.

| Case, in the zone tests | Triggers |
|---|---|
| A replay of 40 KB, 40 read-back cells | 3 |
| The same with 10 cells | 6 |
| One recorder down | 3 |
| Every process at once, after 50,000 entries | at most 5 |

The last trigger cannot go. Using the adopted log before it is committed loses an entry in the
[model check](log-model-check.md) within 523 states.

The writer picks one log and keeps to it. If its only holder dies before the others have it, the
start would wait for ever, though two recorders are up. Reading all three logs at once would cover
part of that, with three buffers. Instead a start that makes no progress for 12 triggers elects
again. The patience doubles each time, or a slow disk could keep it from ever finishing.

## Steady state

An entry cell shows a run from its reader's receipt on, with the number of committed entries capped
at the run's own end. Without the cap, every cell of a dead recorder would change at each trigger.
With it they fill and then stay as they are. Each cell says whether the next is in use, so a recorder
looks at two cells of an idle log, however many it has.

In a profile of a line of 100 controllers on a loaded machine, this crate's own functions and their
encoding took 6% of the controllers' samples and 9% of the recorders', not counting the allocator or
the cells' seals. So the plain `postcard` encoding stayed.
