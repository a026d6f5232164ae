# What a wake-up, a datagram and a commit cost on the rented machines

## The question

At three sites, the tunnel and the kernel's workers took 18% of each core. We took that to go with the number of packets, but had not varied it.
Is it packets, bytes or bursts that cost, and what do a bare wake-up and a durable write cost there? One machine has no tunnel, so the smallest cluster that answers is nine one-core machines, each with eight peers.

## The answer

**A datagram costs 150 to 230 us, which is as much as a leader's whole trigger, and its size does not matter.** So the 1,750 a second of a median machine were a quarter of its core, and half of all that it did.

A bare C program ran each load for 7 s on all nine machines at once, at real-time priority. They were at three sites, 10 ms apart in round trip, with an MTU of 1,500. Each machine received as much as it sent, and read its socket only when it woke to send.
The share that was not idle is from `/proc/stat`, and includes stolen time. The unit price is the median less the idle machine's 0.5%.

| Load a second | Not idle, %: the median, and the range | Unit price, us |
|---|---|---|
| None | 0.6 and 0.3 | |
| 1,000 wake-ups of one process | 2.0 (0.9 to 19.7) | 15 |
| 50 wake-ups of each of 20 processes | 1.0 (0.3 to 8.9) | 5 |
| 1,000 datagrams of 100 bytes, evenly spread in time, to eight peers | 23.7 (15.0 to 37.9) | 230 |
| The same with 1,300 bytes | 21.3 (16.6 to 45.4) | 210 |
| 1,000 of 400 bytes, four at a time, to eight peers | 16.6 (13.7 to 49.3) | 160 |
| The same, eight at a time | 16.0 (12.7 to 22.6) | 155 |
| The same, twenty at a time | 20.3 (17.7 to 23.6) | 200 |
| The same, eight at a time to **one** peer | 3.3 (0.6 to 18.0) | 28 |
| 500, two at a time | 14.1 (7.6 to 36.0) | 270 |
| 2,000, eight at a time | 27.9 (22.6 to 53.0) | 135 |
| 200 writes of 1,500 bytes into a written file, each with `fdatasync` | 6.6 (0.9 to 20.9) | 300 |
| 200 writes of 4 KiB with `O_DIRECT` and `O_DSYNC` | 2.4 (1.1 to 25.1) | 95 |
| The same with `O_DIRECT` and `fdatasync` | 2.9 (1.1 to 26.4) | 120 |

- The price is for each *visit* to a peer: a burst to one peer costs little more than one datagram. That peer was mostly at the sender's own site, with no added delay, so some of the gain may come from that.
- Bytes are free up to the MTU, so a format need not be small if a larger one is quicker to read.
- A direct write costs a third of a buffered one.
- Bare wake-ups are cheap. What a trigger costs beyond its instructions is therefore its cold caches, and not the timer.
