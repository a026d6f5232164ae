# The switch, without the supervisor

## Problem

A change stopped every stream for 349 to 404 ms at 640 controllers. [The plan](change-side-by-side.md#a-design-for-two-live-plans-on-a-host) was to run two plans on each host, with ports and stores of their own, for a gain of 140 ms.
We traced the gap first, and took out the work which the new nodes do not need. **That has gained about 17 ms on four cores, so the aim of 200 ms is still missed.**

## Where the time went

All runs are `lockstep-bench run junctions --changes N`, in optimised test builds with the trace points of `2e262f36`. Its points were put into a later tree than was measured, and it has not been built. Each figure is in ms after the first controller's last tick, for the last process to get there, and is the median over the changes.
The four cores were part of a busy machine. The 32 cores were about half as fast as usual, and nearly full.

| Point | Before: 640 controllers, 32 cores | Before: 48, 4 cores | After: 48, 4 cores |
|---|---|---|---|
| Every controller has fired its last tick | 75 | 23 | 27 |
| Both machines see that all is saved | 111 | 51 | 54 |
| They have replayed the last ticks | 164 | 66 | 69 |
| The state is carried and judged, and the last volumes are read | 200 | 77 | 89 |
| It is packed, and the cross-checker has answered | 226 | 80 | 92 |
| The keepers have it | 274 | 93 | 105 |
| It is decided | 369 | 107 | 122 |
| The hosts have heard | 396 | 112 | 132 |
| The drivers have joined | 449 | 143 | 144 |
| The new supervisors have started | 511 | 167 | 277, outside the gap |
| The new recorders serve | 617 | 181 | 183 |
| The leaders have their logs | 622 | 206 | 216 |
| The last lamp has a value of known age | 877 | 296 | 310 |

The last two columns are from different minutes, and the machine's load moved such figures by more than any step did. The limit is about 22 ms. Until the decision, a few processes work in turn while the rest wait.
Afterwards all wake at once, and the last is whichever gets a core last. Between the decision and the first tick, 40 controllers on four hosts took about 160 ms of CPU: supervisors 51, controllers 37, recorders 34, media and the rest 22, and drivers 17.

## What each step gained

These runs were alternated, with 48 controllers on four hosts and four cores. One of each two runs had real-time priorities.

| Step | From the hosts' hearing to the leaders' logs, in two runs: median leader, last leader | Saved gap: mean of 8 changes |
|---|---|---|
| Before | 76 and 83, 102 and 101 | 226 |
| The switch lets the nodes go, and the supervisor starts beside them | 65 and 70, 98 and 92 | 217, without one change of 466 |
| The supervisor starts 80 ms later | 59 and 64, 81 and 91 | 216 |

The change of 466 ms dropped 48 lamps, and was not traced. Letting the controllers go last, and not first, made no difference in six changes each: 203 ms against 201.

With all other work merged, four changes of 48 controllers left 198 to 225 ms and dropped no lamp, while `status` and `events` ran beside them. Each took about 4 s.

## Options

| Option | Gain | Verdict |
|---|---|---|
| The switch lets the nodes go, and the supervisor starts afterwards | About 17 ms, as above | Built. It needs no new rule: a host may already start without noting that, if its disk is full. |
| A supervisor that outlives its plan | None beyond that | Not built. Its start is now outside the gap. |
| A client asks again after 1 ms, and not 25, if a recorder is behind | Up to 25 ms, in the changes that met it. The medians do not show it. | Built. |
| The decision waits for two keepers, and not for 20 ms more | Not measured apart | Built. The third has the decision's time to finish. |
| Controllers go on when their host is primed | About 10 ms, by the trace | Not built. If `change` then died, both plans would tick for a minute. |
| The next plan's nodes are up and acquainted before the hold | 40 to 70 ms for streams and 45 more for lamps, by the trace | Not built. See below. |
| The last era's promises are gathered while the keepers store | About 20 ms, by the trace | Not built. A failed Keep would then cost an era, and the opener needs a new wait and its model check. |

## What two live plans would still gain, and cost

With recorders that already serve, a controller could latch at its first trigger after the drivers have joined. It now takes two triggers, and sometimes three. Against that:

- **Each attempt would need its own identity.** All attempts at a change share the plan's seal. A host that has missed a Release keeps an earlier attempt's nodes for 60 s. Today they wait at their gates. Live, they could write another tick's state into the decided plan's logs. The first design overlooked this.
- **Both plans would tick for several seconds.** An idle trigger costs nearly as much as a busy one, so a host that is half full would be full while it is staged.
- **Each host would need twice its ports**, which firewalls and hosts that share an address have not allowed for.

## Lamps wait 40 to 50 ms longer than streams

A new controller's first two or three ticks have no known age. It first hears a reader's clock one trigger after both have started, and [that clock then needs a roll call](../docs/internals/ages.md#the-rules). The first known ages were at most 139 ms, where calm ones reached about 120.
A standby avoids this wait at a takeover, since its invitation is heard before its promises, which then count as the roll call.
We first thought that a new plan's leaders could invite each other too, for the price of one trigger. By the code, it costs two, which is all that it would gain:

| Trigger after the recorders serve | Today | With invitations |
|---|---|---|
| 1 | It has its promises, and latches. | It has the recorders' clocks and the era, and invites. |
| 2 | It hears its readers' clocks, and calls the roll. | It hears the invitations, and asks for promises. |
| 3 | It has the receipt, and dates its rows. | It has its promises, latches, and dates its rows. |

An invitation cannot go out before the recorders serve. Neighbours date rows by its clock, so the inviter must be able to notice its own freeze from then on, and only the recorders' clocks show one.
So the 45 ms can be had only from recorders that serve before the hold.

## The Modbus test

`changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms` now makes 20 changes of 32 controllers, with the same limits. Its lamps fall once an age passes about 360 ms.
On four cores of its own it passed its one run, with ages of up to 356 ms in the last three changes. Beside a build, lamps fell at 9 of the 20 changes. **So CI still does not run it.** It needs the acquaintance above.

## Preparing

At 640 controllers on the slow machine, `change` took 13.8 s.

| Part | s | Shrinks on a faster machine |
|---|---|---|
| Loading the model, and publishing the bundles at the end | 2.2 | yes |
| Replaying and proving the carry | 1.8 | yes |
| Planning, and making the files | 2.2 | yes |
| Waiting for the cross-checker, and sealing | 1.8 | yes |
| Staging | 2.6 | not below 2 |
| Catching up, and sealing again | 1.3 | yes |
| The hold's notice, and the gap | 2.0 | not below 1.6 |

Of the three parts that grow with the history:

- A replay no longer makes a piece for each column of each earlier plan. `Ends::ask` still does, twice in a change. The gain was not timed.
- `Replay::recover_history` still goes back to the checker's last checkpoint. That is far only if every plan since has lasted under a minute, or the checker stands still.
- [The checker still stands still](bugs/a4-checker-stands-still.md) while one column does.

## The same model with no hold

The next step would let each controller hand over as the tick passes. Nothing of it is built, and these things stand in its way:

1. It needs two live plans, with all three costs above, and the second plan computes too.
2. Each old log needs an *End* entry that binds standbys, is in snapshots, and is written by the recorders for a dead pair. The model check has to cover that first.
3. A follower replays about one tick for each trigger, so the old plan must be slowed until it has caught up.

It is the only design whose gap does not grow with the round trip. Today's order has about 13 round trips in turn.

## Wrong guesses

- **That the first step had gained 86 ms.** The two runs were six minutes apart, and gave 229 and 143 ms. Alternated, they gave 231 and 234. Putting the work side by side gains nothing while the cores are full.
- **That the gap grows with the controllers.** 80 controllers on four busy cores had 388 ms, as 640 have on 32. It follows how full the cores are.
- **That a loss of the ports could be looked for twice.** The first look forgets it, so the second found nothing, and a medium never started. An existing test caught that.
- **That `perf` had overloaded the machine** when every attempt overran its hold. It blocks `SIGWINCH`, which the controllers inherited, so no hold reached them. That was a bug of ours, and is fixed.
