# K50: TCP resent a paused gateway's old Green

Found by model-run outside testing. After a loss of packets, the Green came 1.6 s after a train had entered.

## Cause

Only the gateway's own process ever gave a connection up.

## Fix

The socket has `TCP_USER_TIMEOUT` and a short `TCP_RTO_MIN_US`. On older kernels that left a gap of 400 ms, so [the kernel now spoils](k49-cable-lights-old-green.md) whatever it resends after the time-out. A device that delays its acknowledgements may get a segment twice. [The decision](../modbus-kernel-queues.md) has the options.

## Test

That in `crates/host/modbus/src/connection.rs` checks the option, and K49's the spoiling. Losing packets needs root.
