# A takeover makes up its ticks

## Problem

A stage that stalls earns up to four ticks, and makes them up. A new leader began with an empty bucket, since it could not know what the old one had just spent. So each takeover cost the whole railway all of its gap, and busy hosts have hundreds a minute.

## The rule

Each promise says how long ago its recorder took the log's last entry. Every row in the adopted log was made before that, so the bucket has been filling since. The new leader takes the shorter of two such times, in whole triggers, less one.

| A row that is made again | Costs |
|---|---|
| The log has it. | Nothing. It used to empty the bucket. |
| Only a neighbour has it. | The bucket, as before. The old leader may have made it a moment ago. |

A buffer with no row in this plan's log inherits nothing, since the plan before may just have spent its bucket.

## The model check

`engine/bucket/model_check.rs` runs the real bucket through every order of firings, entries and promises, with a bank of three and time in half triggers. It takes 6 s. Each of these variants makes a timer run fast in it:

- the longer of the two silences;
- a silence that counts from anything earlier than the last entry;
- no charge for rows that only a neighbour has;
- **the whole silence, rounded down.** That was our first rule, and it held in a model with punctual triggers. But a new leader's first trigger may be so late that its second follows at once, and late triggers are what cause takeovers.

The first trigger of any boot earns one tick, as it always has, and the check leaves that out. If a handover took less than two triggers, and both leaders' triggers were almost a tick late, that could put a timer further ahead than one leader can. Taking it away would add 20 ms to every deliberate handover.

## What it gains

In the simulator, the deaths of four hosts of a `line` left gaps of 108 to 126 ms, and cost the slowest stream 30 to 50 ms.
