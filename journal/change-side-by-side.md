# Preparing a change side by side

Preparing took 12 to 18 s at 640 controllers. `change` replayed and planned, and only then did the cross-checker do the same.

## Where the time goes

| Part, for `junctions` with 640 controllers on a busy machine | CPU time |
|---|---|
| `plan`, for one machine | 5.2 s |
| `reference` for 3,000 ticks, which is the most between two checkpoints | 2.2 s |

So the two machines in turn took up to 15 s, and side by side should take up to 7.5 s. Staging and the hold add about 3 s. **The whole has not been timed at 640 controllers.** Nearer checkpoints would gain 1 s on average, so the planner is the next bottleneck.

## The design

`change` sends `Replay` before it loads its model, and sends its order before it calls the planner. The plan's identity is no longer part of the recipe, since it is drawn after planning.
The head start is only a cache: the final order is sent as before, and the cross-checker begins afresh unless its digest is the same. So no check rests on it.

With 64 controllers, the cross-checker planned for 0.73 s beside `change`, and answered the final order 0.17 s after that. No test fails if the cache always misses.

## Growth with the history

A run of eight controllers was reported to go from 6 to 28 s in 42 minutes, with gaps from 303 to 824 ms. **That was not reproduced, and its cause is unknown.**
With eight controllers, three hosts and random inputs, 135 changes in 11 minutes went from 3.5 to 4.0 s, and `change` took 0.65 to 0.7 s of CPU throughout. The same run took 10 to 25 s for a change while other work loaded its cores and its disk, with no more CPU time, and 4 s again afterwards.
So time the disk beside any further trial. That trial had no drivers, no `set` and no edit of a property, and did not measure gaps. These parts do grow, by reading:

- `Timeline::past` makes a piece for each column and each chapter, unless `wanted_from` is set. The gap's second timeline sets it late.
- `Replay::recover_history` goes back through every edition that has no checkpoint, while a property lacks its history.
- The checker's checkpoints stop while one column stands still, and a change then replays from the last.

## A design for two live plans on a host

This is argued from the code, and nothing of it is built. [A later trace](switch-without-supervisor.md) found a hazard in it, and made points 6 and 7 needless.

1. **Ports.** Give plans of odd and even turns the two halves of a host's 32 ports. `Blueprint` adds the offset, and port 0 stays the supervisor's. Stage can then bind, and need not probe.
2. **Stores.** A staged recorder opens its store under `next/` and runs its first era at Stage, with empty logs that have no origins. It gives no receipt until it is given its origins with the succession. That is rule 7's trap: until then its store must count as absent, so `stamp.json` is written only at the switch.
3. **Media.** Start the next plan's medium as a second process on the other ports, and let it shake hands at Stage. One medium for both plans is needed only for step 4, since the staged plan sends no cells.
4. **Controllers** load at Stage as now, get their first promises then, and wait only for their part of the opening. `Prime` writes it into their ports, and `Switch` sets one word.
5. **Drivers** map both plans' ports at Stage, from `field-next.json`, and follow that word.
6. **The supervisor** must outlive a plan. Today `Supervisor::new` binds its server again and restarts every task, in the gap. Split `Host` into the machine's part and the plan's, which is swapped behind a pointer. Do this first, since it lands alone.
7. **The rename of `next/`** leaves the gap. The succession on the recorders' disks is the durable decision already, and a host that crashes before the rename follows it again.

What stays in the gap is saving the last tick (59 ms), the state (63 ms) and the decision (65 ms), so about 200 ms with the first tick.
