# K87 and K88: a trunk's outputs drifted apart, and a link stayed down

Found by model-run outside testing of 0.5.0.

## How it showed

Two outputs were linked between the same two controllers. After a reboot of 2 s elsewhere, or 2 s of silence from one of their two drivers, one link stayed down for good.

## Cause

A trunk shows one tick. One output had run on while the other stalled, by all the windows between them or with no bound, and its value of that tick was then always too old.

## Fix

The outputs' controller lets none gain more than 8 ticks on the last of its trunk, beyond the lead that their planned ages give it. It gives its gain back afterwards, by skipping one tick in seven. One that is found much further ahead only skips, so a stored run goes on at once.

| Option | Verdict |
|---|---|
| Refuse such links | No plan knows the drivers, so it would refuse sound railways and their repairs. |
| A stage with no values that reads both outputs | Stored plans would lack it. And the engine takes such a stage for a leveller, which slows every sensor that is early. |
| Only slow the output that is ahead | Nothing new would stall, but an hour's outage would keep the link down for six more. |
| Show each link at its own tick | That gives pairs of values that never were. |
| **Hold the output that is ahead** | Chosen. |

With that hold, a constant may share a trunk with any output. Outside testing had found that `plan` refused the very link that the guide recommends for a boundary.

## What outside testing of that fix found

- A stall of under 8 ticks left its gain for good, and a link with little margin stayed down. Any gain of two ticks is now given back, at one tick in a hundred.
- An output that fed another of its trunk through 30 hops and two `pre`s was held too tightly, and both ran at half the rate. Ages do not count behind a second `pre`. The plan now also gives each linked output its lateness on all paths, and the hold allows for that.

## Cost

What stalls one output of a trunk now stalls the others, and all that their full buffers hold back. `plan --down` says so. A trunk loses 1% of its rate if an output is always two ticks further ahead than its age says, and more if that is over 8 ticks in a plan of 0.5.0, which has no lateness.

## Left

The outputs' area knows the trunks of its last change. One that the reader's change makes is not held until the outputs' area changes too.

## Tests

The first three in `sim/tests/simulation/ties.rs`, and the last three in `lockstep/tests/field/links/ties.rs`.
`a_round_trip_between_two_outputs_keeps_its_rate_on_a_plan_of_the_last_release` is expected to fail. With the lateness taken out of its plan, it ran at 27 Hz, beside 50 Hz with it.
