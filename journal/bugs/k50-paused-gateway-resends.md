# K50: TCP resent a paused gateway's old Green

Found by model-run outside testing. After a loss of packets, the Green came 1.6 s after a train had entered.

## Cause

Only the gateway's own process ever gave a connection up.

## Fix

The socket has `TCP_USER_TIMEOUT` and a short `TCP_RTO_MIN_US`. A device that delays its acknowledgements may get a segment twice. [The decision](../modbus-kernel-queues.md) has the options, and what is left.

## Test

That in `crates/host/modbus/src/connection.rs` checks the option. Losing packets needs root.
