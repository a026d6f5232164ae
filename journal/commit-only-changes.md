# Committing only changes

**We did not build it. A controller that is put back with its memory, which is a covered fault, would give two values for one tick.** The model check is commit `c886860f`.

## The idea

Every tick's inputs are committed before anything that is made from them may be used, although few ticks change an input. So an entry could promise that the inputs hold for five ticks, unless a later entry differs.
A row that keeps a committed promise would then leave with no commit of its own. The log's frames could wait, proofs would be rare, and a late recorder would hold up only the controllers with a change.
[A datagram is as dear as a trigger](prices-on-rented-machines.md) on the rented machines, and over half of them were the log's.

| Kind, 640 controllers and 150 generated ticks | Controller-ticks that change an input |
|---|---|
| `line`, `junctions`, `stations` | 1.9% |
| `country` | 19% |
| `telemetry` | all |

## The check

The model has one boolean input, four ticks, promises of two ticks, and three epochs whose writers all go on for ever. It takes the log as checked, and lets readers use any row that any writer could show.

| Rules | Result |
|---|---|
| A successor may break the promise that it adopts | Two values, in 8 steps |
| A successor fills the promised ticks in | Safe, in 693,885 states |
| The same, and the first writer may be put back to an image of its memory | **Two values, in 9 steps** |
| The same, but no writer may break even its own promise | Safe, in 619,756 states |

As a control we also ran it with promises of no ticks, which is today's rule. That search did not end in three minutes, so it says nothing. The log's own model check covers today's rule.

The failure is short. A writer has a committed promise, and is imaged. It latches a train at the next tick, which is committed and lights a lamp. The image is put back after the train has gone, keeps the promise, and shows a clear track for the same tick.
A neighbour that had not yet taken the first row takes that one. Today the recorders refuse the second entry by its digest, so the row is never usable. With a promise, nobody asks them.

## Why no variant pays

| Variant | Cost |
|---|---|
| A promise that nobody may break | It is safe, but a train then waits up to five ticks to be latched. That adds up to 100 ms to every reaction and age. |
| A lease by the clock | A machine that is put back has its old clock too. |
| The reader asks for a fresh beat from two recorders | That is a round trip for each tick again, and saves only the write. |
| A change is first revoked at every reader | It adds a round trip to the one case in which time matters, and readers can be put back too. |

Drivers and clients see only saved ticks, so outputs would have had to be committed at every tick anyway, or else wait and grow older. So the same entries go in fewer frames instead.
