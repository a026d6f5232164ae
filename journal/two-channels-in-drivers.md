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

The cost in CPU was not measured.

## What is left

Both channels run one copy of the line parser, the line printer and the text of values, which is the likely cause of the last row. Making those generic over the channel, and inlining `Kind::parse` and `Kind::format_into`, would give each
its own copy. That was not tried. A medium hashes the program's pages in rotation, so such damage does not last on a host, but it can act first.
