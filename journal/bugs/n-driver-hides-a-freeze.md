# A slow driver hid a part of a freeze

Fixed, rank 1. It was found by reading in [a trial of the gate](../gate-trial.md).

A driver that takes a value by a proof looks for a freeze of its machine's clock: it compares the recorders' clocks in the proof with its own. It used the time at which it sampled the proof.
The proof's wait in its cell then looked like a slow network, and hid as much of the freeze. A driver that samples every 20 ms could state an age that was up to 20 ms too low, and could take a freeze
of 108 ms for a short one. The simulator's drivers sampled every millisecond, so no test saw it.

The medium now gives the drivers each receipt's time of arrival with the proof. Too late a time is the danger here, so a driver takes the earlier of the medium's two readings, where a controller takes the later.
`a_driver_that_samples_once_a_tick_counts_the_whole_of_a_freeze` failed before, with 42 ms stated for 47.

## Two more of the kind

- A controller believed an arrival only from the millisecond after its last trigger. A receipt that came within that very millisecond was dated a whole trigger late, and hid as much of a freeze until the next receipt.
- `Writer::sample` kept a seat's last status when the new sample was damaged, but took the new sample's annex. We expected an understated age from that, and found no way to one: the old clock had been heard already,
  a `Lead` ignores a repeated clock, and a later time never improves an echo. The annex now stays with its status all the same.

## What is left

A freeze of 50 ms with a receipt that is 10 ms slower than usual gives the machine the very samples of a freeze of 40 ms. Ages at recorders and readers have the whole delay as a margin, but a local driver's have none.
Adding the time from each entry to its receipt would close that, and would add a whole commit to every lamp's age, for a freeze that the lamp's own time-out must cover anyway. We did not.

We also left `Lamp::accept` as it is, which ignores a second age for the same tick. The controller has only the third receipt beyond what the driver has had, and a restarted
controller's age for a replayed tick is far too high, so a lamp would fall needlessly.
