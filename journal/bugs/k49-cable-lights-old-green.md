# K49: A cable that was plugged in again lit an old Green

Found by model-run outside testing. A Green that was 2 s old was lit in front of a train.

## Cause

The write waited for ARP in the host's kernel, and the reset only queued up behind it.

## Fix

The kernel gets a live value's function code only as a reference to a byte that it wipes by itself, at the write's time-out or at the gateway's death. The first fix had the gateway do that, which a paused or killed one could not.
[The decision](../modbus-kernel-queues.md) has the options and the costs.

## Test

`a_green_that_waits_in_this_hosts_kernel_is_spoilt_although_its_gateway_is_paused_or_killed` in `crates/lockstep/tests/field/modbus`, and those in `crates/host/cells/src/punctual.rs`. They use loopback, since a real link needs root.
