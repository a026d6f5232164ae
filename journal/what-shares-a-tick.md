# What must share a tick

## Problem

After any outage, regions stay apart for good. The engine latches some inputs together although no wire joins them, and a trunk shows its outputs at one tick. A change and a restore knew only wires.
So they began tied columns at different ticks, and those ahead stood still for the whole lead, or a flag was filled in with false. Model-run outside testing found that in four forms, from [K76](bugs/k76-new-flag-is-false-for-the-past.md) on.

## The definition

Two columns share a tick if a chain of *wires* and *ties* leads from one to the other. Wires are the plan's rows (`planner::regions`). Ties follow from the placement and the field's declarations (`deploy::Ties`):

1. a controller's inputs that drivers supply, but for those that an earlier release has left apart
2. a controller's inputs that links from one other controller supply
3. a `valid` flag and its input
4. the outputs that are linked from one controller to another, which their controller [holds within 8 ticks](bugs/k87-trunk-drifts-apart.md)

No plan says which driver has which input, so the first tie is the most that the engine may do. An operation must therefore honour the ties that it *adds*: those whose columns were not all in one tie before. Any other tie is at one tick already,
or has several drivers. A change brings the columns of an added tie to one tick. A restore cannot, so it refuses.

A change also joins what its two models, their properties and the migration file join. State that no column reads has a tick too, which is the first tick that its edition gave it.

## Options

Only the chosen one was built. The others fell to cases on paper.

| Option | Verdict |
|---|---|
| Only wires tie, and the engine latches a scan region by region | It would end every such stall, those of stored runs too. But a driver's inputs are promised to come from one scan, and clients and `assert`s [have seen the difference](bugs/n-outage-tears-scans.md). |
| The planner adds a wire for each tie | Two drivers of one controller would stall each other, which is the very remedy that the manual gives. Field declarations may also change at a resume, with no new plan. |
| Every change joins all ties, and not only the added ones | Simpler. But with two drivers that are an hour apart, each change and each repair would slow one of them for two hours, for nothing. |
| The user declares each driver's inputs | Exact, and `plan --down` could use it. But it is a new file for every railway, and a driver that differs from it would have to be refused in service. |
| A new region begins at the greatest tick | The old inputs go on if they are the furthest. Otherwise the new sensor's lamps stand instead. |
| **Ties are worked out from the plan, and an operation honours those that it adds** | Chosen. |

## The present

Where regions are apart, the present has each region at its own tick. Two things need one tick all the same.

- A property may compare regions that the change will bring together, as in `age_east = age_west`. On the state with two ticks it would be refused for ever. So the part behind is run on to the other's tick with its inputs held.
- The proof compares memories of one class. Those of different regions read no input, so their values at the furthest tick are exact. The same replay gives that state.

Both are only forecasts, for the checks before the change. The state at the change is judged again.

## Not done

- One driver's inputs that a mix of safe values has parted [still wait](bugs/k14-wait-after-an-outage.md). Those that an earlier release has parted [stay separate scans until the next change](bugs/k84-upgrade-stalls-the-input-ahead.md).
- The refusal of unjoined links does not read `Ties`. It still takes all links of a controller to be joined, since a stricter check would refuse railways that run, and the hold on a trunk's outputs keeps those together anyway.
