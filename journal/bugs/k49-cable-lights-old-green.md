# K49: A cable that was plugged in again lit an old Green

Found by model-run outside testing. A Green that was 2 s old was lit in front of a train.

## Cause

The write waited for ARP in the host's kernel, and the reset only queued up behind it.

## Fix

The kernel now sends live values from a page in which the gateway spoils them at the reset. That takes one more file for each connection, and one more system call for each write. [The decision](../modbus-kernel-queues.md) has the options, and what is left.

## Test

Those in `crates/host/modbus/src/connection.rs` and `crates/host/cells/src/punctual.rs`. They use loopback, since a real link needs root.
