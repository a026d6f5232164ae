# W14: after a machine's clock stood still, ages were too low

Known before, as K13. It is only partly fixed, and the rest cannot be on the machine itself.

## How it showed

In [an outside check](../outside-check-0.4.md), a host's raw clock stood still for up to 3 s. Values from before the freeze then passed for younger by its length, also on other
machines, where they could light a green that had rightly gone out.

## Cause

An age is a time on its holder's clock. After a thaw, the first echo from another machine mapped the old times onto the present. Rows that had waited for the frozen
machine were dated as if its clock had run, which is in its future, and so counted as new.

## Fix

A controller follows how far each recorder's and each reader's clock is ahead of its own. A gain of over 100 ms on the best recent sample is taken for a freeze. It then makes the age of every row and earlier reading
unknown, and changes the zero of the clock that its neighbours see, so that rows on their way are unknown too. Until it hears anything, its old echoes err on the safe side.

We first watched only the recorders. With an fsync of 40 ms a neighbour is heard first, and 207 of 900 simulated freezes still gave an age that was too low. Restarting the controller would have been simpler, but a false alarm would then cost a gap.

Simulated, 300 freezes of 0.3 or 3 s for each fsync, 8 s after the start: no age was too low with 1 ms, and none by more than 1, 32 and 6 ms with 15, 40 and 90 ms. We take those for samples from just inside the freeze,
whose gain is under the limit. No real clock was frozen for this fix.

A frozen recorder told its clients ages that were too low for as long as it held those values. It now follows the clocks in the other recorders' requests, which come five times a second even while every stream stalls, and changes its
zero at a leap. We first meant to use the times in the log's entries. But those are read only when a client asks, and a controller's backlog after each restart would have passed for a freeze.

## Short freezes, and early ones

A controller now adds a gain of 3 to 100 ms to every age that it shows in the next 2 s, and so does a recorder. A controller had also counted a reader's clock only when that bettered its echo, so its five first samples could take seconds.

Simulated, 30 freezes each, those that left an age too low:

| Freeze | Before | With a limit of 10 ms | Now |
|---|---|---|---|
| 20, 50 and 90 ms | 5, 19 and 20 | 0 | 0 |
| 700 ms, half a second after the first tick, with an fsync of 90 ms | 7 | 0 | 0 |

We tried the lower limit first. In 300 calm seconds it left 5 to 172 values with no age, each of which would drop a lamp.

That still missed a freeze within a boot's first five samples, and forgot a short one after 2 s. [Slips and roll calls](../frozen-clocks.md) replaced both rules.

## What is left

- A driver on the frozen machine goes on showing its last value, for the rest of the age limit. Before its first message, a thawed machine is in the very state of one that never stopped. Only a round trip before each write would
  show it, so the lamp's own time-out must cover the freeze. A reading may likewise be latched after its lease.
- A recorder cannot notice a freeze during which both of its peers restart.
- A thawed recorder tells ages that are too low until a peer's next request, within 200 ms. No lamp depends on those. Only a round trip to a peer for each answer would close that, and we did not build it: a recorder could then give no age alone.

## Cost

Over three controllers, the mean age rose by 2 to 3 ms in the simulator, with an fsync of 1, 40 or 90 ms. What the recorder's gains add was not measured.

If a delay of over 100 ms that has lasted for a minute ends, or one that all of a boot's first samples had, a few ticks have no known age. At a recorder, that lasts until its clients have asked for its clock again, within 750 ms.

## Tests

`crates/testing/sim/tests/thaws.rs`. The recorder's are in `crates/host/recorder/src/store/ages.rs`.
