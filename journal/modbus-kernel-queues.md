# Writes that wait in this host's kernel

## Problem

A write's deadline ended at the system call. It could then wait [for ARP](bugs/k49-cable-lights-old-green.md), or be [resent while the gateway was paused](bugs/k50-paused-gateway-resends.md).

## Options

| Option | Verdict |
|---|---|
| Refuse to start without `arp_evict_nocarrier=0` or a permanent neighbour | Argued. It would refuse every host with default settings. |
| Look at the carrier or the neighbour before each send | Argued. A retransmission joins the queue with no call of ours. |
| Send with `sendfile` from a page of our own, and spoil the function code at the reset | Built first, and replaced by the last row, since a paused or killed gateway spoils nothing. It needs no privilege. In 8 pulls of a virtual cable no Green was lit, against 15 of 15 before. One byte cannot be torn, and the checksum is made after the queue for ARP. |
| `TCP_USER_TIMEOUT` alone | As we understand Linux, it counts from the first timed retransmission, which follows a probe, so about 400 ms pass first. We did not measure that. |
| The same, with `TCP_RTO_MIN_US` at `answer_ms` | Built. No Green in 3 trials, against 9 of 9. Kernels before 6.15 lack the option, and keep the longer waits. |
| A second process that spoils and resets for a paused gateway | Argued. What freezes a whole service freezes both. |
| A time-out in `io_uring` that is linked to a write | Argued. It runs as work of the paused task. |
| Keep the function code in the next slot of a ring of `io_setup`, with a poll of a timer under way | Built. The timer's interrupt writes the poll's event over that byte, whatever the process does, and so does the cancelling of the poll when the process dies. `vmsplice` and `splice` hand TCP a reference to the byte. It needs no privilege, and works from Linux 4.19. |

## Costs

A live write takes about eight more system calls. Freeing a ring took 80 to 114 ms at a load of 76 on 32 cores, so a gateway with outputs has [a child that does that](bugs/p-slow-exit-of-a-gateway.md).
A sandbox that forbids these calls is refused at the start.

## What is left

A write that has left this host can still wait in a router. That is a device that is slower than its map says.
