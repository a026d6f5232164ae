# A driver could skip a committed tick

Fixed, rank 2. It was found by reading, and came with [the gate](../gate.md).

`sample_outputs`, in `crates/core/protocol/src/field/driver.rs`, asked whether an output cell had changed, and then sampled the cell.

1. The proof cell was new and the output cell was not, so `is_new` was false.
2. The controller wrote the output cell, with tick T among the committed values.
3. The driver sampled the cell, which marked it as seen. It passed over the committed values, because `is_new` was false.

Tick T usually came with the controller's next write. If the proof covered an instalment with tick T + 1,
as it can with slow commits, the driver took T + 1 first, and `Lamp::accept` and `History::take` then refused T for good. A lamp missed that tick. A link counted a break in its watch,
so its input took the safe value needlessly. No value was wrong.

The driver now visits the committed values whenever it samples the cell. Both callers already got repeated values.
`a_driver_skips_no_tick_that_is_written_between_its_asking_and_its_sampling` has a port that plays those three steps, and fails if the values are passed over.
