# Writes that wait in this host's kernel

## Problem

A write's deadline ended at the system call. It could then wait [for ARP](bugs/k49-cable-lights-old-green.md), or be [resent while the gateway was paused](bugs/k50-paused-gateway-resends.md).

## Options

| Option | Verdict |
|---|---|
| Refuse to start without `arp_evict_nocarrier=0` or a permanent neighbour | Argued. It would refuse every host with default settings. |
| Look at the carrier or the neighbour before each send | Argued. A retransmission joins the queue with no call of ours. |
| Send with `sendfile` from a page of our own, and spoil the function code at the reset | Built. It needs no privilege. In 8 pulls of a virtual cable no Green was lit, against 15 of 15 before. One byte cannot be torn, and the checksum is made after the queue for ARP. |
| `TCP_USER_TIMEOUT` alone | As we understand Linux, it counts from the first timed retransmission, which follows a probe, so about 400 ms pass first. We did not measure that. |
| The same, with `TCP_RTO_MIN_US` at `answer_ms` | Built. No Green in 3 trials, against 9 of 9. Kernels before 6.15 lack the option, and keep the longer waits. |
| A second process that spoils and resets for a paused gateway | Argued. What freezes a whole service freezes both. |

## What is left

A gateway that is paused or killed within a time-out of the cable's loss spoils nothing, so its write can wait for ARP for 3 s. The manual asks for a permanent neighbour entry, which closes that.
