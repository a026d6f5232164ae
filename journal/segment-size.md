# Segment size and refresh period against CPU

## Problem

All processes together have 100 us of CPU for each controller-tick, and media should take about 25.
The study made before the build assumed 16 segments for 640 controllers. Every pair of media that
share a busy cell exchanges a datagram at almost every refresh, so that cost grows with the square
of the number of segments, while the work on cells does not grow at all.

All figures are from one loaded 32-core virtual machine, one run each, in microseconds of the media's
CPU for each controller and 20 ms.

## Media alone

`cargo run --release -p node --example medium_load -- --segments N --medium-ms P`: 640 stand-in
controllers each write 32 bytes to ten readers drawn at random. The hop is from a write to its
arrival in the reader's port.

| Segments | Period | CPU | Datagrams a second | Hop, median | Hop, p99 |
|---|---|---|---|---|---|
| 1 (no UDP) | 2 ms | 3.7 | 0 | 1.10 ms | 2.09 ms |
| 2 | 2 ms | 9.3 | 4,816 | 1.12 | 2.16 |
| **3** | **2 ms** | 13.8 | 7,262 | 1.11 | 2.13 |
| 4 | 2 ms | 17.4 | 9,369 | 1.08 | 2.22 |
| 8 | 2 ms | 44.8 | 27,962 | 1.08 | 2.05 |
| 16 | 2 ms | 124.5 | 103,004 | 1.13 | 2.08 |
| 3 | 1 ms | 15.1 | 8,554 | 0.58 | 1.10 |
| 3 | 5 ms | 9.8 | 6,377 | 2.54 | 5.21 |
| 3 | 20 ms | 7.5 | 5,608 | 10.51 | 18.00 |

Sixteen segments would spend more than the whole budget on media. More segments buy no shorter hop.
A slower refresh saves little, because with three segments the datagrams are already full, and it
costs rate on tight cycles. A 1 ms refresh halves the hop for about 1 us more, so `--medium-ms 1` is
a cheap remedy for a tight model.

With 200 controllers all to all (40,000 busy cells), media take 43, 128 and 192 us on 1, 3 and 6
segments. The hop's p99 stays under 3 ms and nothing is resent. A cell costs three times as much over
UDP as within a segment, so a dense group should share a segment.

## Real runs

The first layout gave each zone three segments of its own, so nine at 640 controllers. With sized
windows and random inputs:

| Model | CPU, 9 segments | CPU, 3 segments | Hz, 9 | Hz, 3 |
|---|---|---|---|---|
| line | 26.3 | 18.3 | 49.7 | 49.6 |
| junctions | 37.9 | 16.7 | 44.9 | 43.2 |
| mesh | 36.7 | 20.8 | 42.5 | 42.5 |

The rates come from single runs under a changing load: a later run of junctions on three segments
gave 46.0 Hz.

## Choice

Up to 220 controllers to a segment, and at least three segments, so that a zone's recorders sit on
different ones. The price is that a dead medium cuts off a third of a 640-controller host instead of
a ninth. It has nothing to recover, though: in six kills of a medium under a 60-controller run, the
longest gap in any stream was 94 ms, and `verify` passed afterwards.

Batching system calls was not built. In the profile of three segments, over half of the time is in
user space, on cells, and the largest kernel entry is a spin unlock, which is probably the wake-up
of the receiver.
