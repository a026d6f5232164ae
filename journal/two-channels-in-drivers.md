# Two channels in each driver

## Problem

Between a cell's checksum and the bytes that left, a driver held everything once. One bad bit changed a safe value, a name, an age or a kept reading.

## Options

| Option | Verdict |
|---|---|
| Checksums on the driver's tables | Argued: lamps' states and train counts change all the time, and each new field would need its own rule. |
| A second, independent driver as a monitor | Argued: it samples at other moments, so every comparison needs a tolerance. It cannot seal the first one's scans. |
| The whole driver twice, with the second replaying what the first learnt from outside | Chosen. Results must be exactly equal, and a scan cell gets A's payload and B's seal. |

## Measured

We flipped bits in running `lockstep field` processes, debug build after and the release before, until each ended or had had 180 flips in data or 60 in code. Data flips went to words in use, half of them to the lowest bit. Code flips went
to the driver's own functions and those for values' text. The model's true values were constants, and an undamaged driver gave the true ages. The table counts drivers.

| Flips | | Drivers | Wrong value | Too young | False reading | Garbled line |
|---|---|---|---|---|---|---|
| 20,000 in the heap | before | 161 | 5 | 3 | 1 | 9 |
| | after | 337 | 0 | 0 | 0 | 0 |
| 20,000 in the stack | before | 339 | 0 | 0 | 0 | 12 |
| | after | 994 | 0 | 0 | 0 | 0 |
| 5,000 in code | before | 573 | 5 | 10 | 0 | 3 |
| | after | 540 | 1 | 1 | 0 | 1 |

A line that names 10,000 boolean inputs takes `lockstep field` 9.6 to 9.7 ms of CPU, against 3.8 to 4.3 in the release. That is three runs each in turn, of a debug build against a release build, on a loaded machine.
At 50 such lines a second, it is half a core.

Two gateways and two line drivers went through 49 changes, 14 restarts, 19 kills, 12 switches and 49 pauses in local runs, with no false difference.

## Code of their own

Both channels ran one copy of the line parser, the line printer and the text of values. Each now has its own: the functions are generic over the channel, a `black_box` of its number keeps the copies from being merged,
and `Kind::parse` and `Kind::format_into` are inlined. We flipped one bit at a time in those functions alone:

| | Flips | Drivers | With a wrong value | With a garbled line | False readings |
|---|---|---|---|---|---|
| One copy | 6,591 | 1,760 | 27 | 25 | 14 |
| Two copies | 6,302 | 1,804 | 0 | 0 | 0 |

The libraries for JSON, numbers and memory are still shared, and were not flipped. No test keeps the copies apart, and a release build was not tried. A medium hashes the program's pages in rotation, so such damage does not last on a host, but it can act first.
