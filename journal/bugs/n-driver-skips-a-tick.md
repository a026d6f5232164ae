# A driver can skip a committed tick

Open, rank 2. It was found by reading, has not been reproduced, and has no test yet. It came with [the gate](../gate.md).

`sample_outputs`, in `crates/core/protocol/src/field/driver.rs`, asks whether an output cell has changed, and then samples the cell.

1. The proof cell is new and the output cell is not, so `is_new` is false.
2. The controller writes the output cell, with tick T among the committed values.
3. The driver samples the cell, which marks it as seen. It passes over the committed values, because `is_new` is false.

Tick T usually comes with the controller's next write. If the controller stalls, T does not come until the stall ends. If the proof covers an instalment with tick T + 1,
as it can with slow commits, the driver takes T + 1 first, and `Lamp::accept` and `History::take` then refuse T for good. A lamp misses that tick. A link counts a break in its watch,
so its input takes the safe value needlessly. No value is wrong.

The proposed fix is to visit the committed values whenever the cell is sampled. Both callers already get repeated values.
A test needs a port whose `changed` says false and whose `sample` then gives a newer cell.
