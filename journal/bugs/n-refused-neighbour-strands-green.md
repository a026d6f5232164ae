# New: one refused Modbus address left a neighbour's Green on for good

Found by model-run outside testing. 0.4.0 has it too.

Two heads shared a request. The device began to refuse the second's coils, as if their module had been pulled, and the first stayed Green under a saved Red.

## Cause

After a failure, the gateway left out only heads that were to show an unsafe value. Those that were to be safe stayed in one write, which was refused whole.

## Fix

A refused write is cut in two between heads or records, and so on at each refusal. Parts beside a sound lamp go first, which finds the edge by halving. Sound neighbours join again, and go on showing their streams.

Writing each head by itself after a refusal is simpler, but one passing refusal would turn a write into hundreds, and a device that refuses everything would starve its scans. So a sweep tries at most two parts that fail again. "Busy" cuts nothing.

A head that has a refused address itself is not cut, since its sound coils alone may show a less safe aspect.

## Cost

A few cycles pass before the sound lamps are found. A request in parts takes longer than it is timed to, which comes out of `answer_ms`.

## Test

`addresses_that_are_refused_keep_no_neighbour_from_its_values`, in `crates/lockstep/tests/field/modbus/units.rs`.
