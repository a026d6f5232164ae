# What a cold line costs

## Problem

A controller-tick takes about 139 us over all processes, and the aim is 65. [Earlier trials](cost-of-two-channels.md) had gained little, and nobody knew the price of one cache miss.
**The aim is still missed by a factor of two.** The changes below save about a twentieth of an ordinary controller, and a tenth of a large one.

All figures here are from a loaded 32-core AMD EPYC virtual machine, unless they say otherwise.

## Roofline

180 small C programs slept for 20 ms at a time, and then followed a chain of 128 pointers. This is one run, in ns for each line:

| The lines lie | One after another | All asked for first |
|---|---|---|
| on a page each | 369 | 41 |
| on eight pages | 166 | 14 |
| on one huge page | 178 | 11 |

So nothing that a process owns survives its sleep in any cache. We then sorted the samples of the ordinary controllers of `junctions` 640 by instruction. At 160,000 triggers, one miss shows as about 40 samples.

| One trigger of 76 us | us |
|---|---|
| The kernel, and the first instructions after it | 22 |
| Spread evenly over 2,400 lines of code on 190 pages | 29 |
| About 130 single instructions: first touches of a page of code or data | 16 |
| Hints to the cache | 5 |
| The C library and the clock | 4 |

No single miss has over 0.4 us. Even with none of them, a controller would take 60 us, and recorders and media take another 40 or more.

## Options

Seven runs of `junctions` 60 ran side by side, twice. Figures are the median controller's us a trigger. The first table is from a preloaded library, and the second from the branch `warm-trials`.

| At each wake, ask for | First | Second |
|---|---|---|
| nothing more | 76.8 | 76.2 |
| the stack, the table of imports, and **one address in each 32 kB of code** | 72.6 | 67.3 |
| the first two, and every page of code | 76.0 | 71.7 |
| the first two, and every page of the heap | 77.2 | 72.7 |
| the first two, and the 2,441 lines of code that a profile had seen | 74.8 | 68.6 |
| all of those | 78.1 | 75.1 |

| Ask for | First | Second | Kept |
|---|---|---|---|
| nothing more | 75.8 | 73.3 | |
| the stack, each 32 kB of code, both channels' own structures and the drivers' port | 70.3 | 70.7 | yes |
| the contents of the channels' copies of the cells | 74.1 | 75.6 | for large controllers' sake |
| five small lists that had shown as misses | 75.4 | 74.6 | no |
| all three | 72.8 | 70.0 | |
| also three rows back in every ring | 72.8 | 71.1 | for large controllers' sake |
| also channel A's state before channel B runs | 72.8 | 72.7 | no |

We guessed that each miss which showed in the profile could be won back. Most could not, perhaps because the next miss had been hidden behind it.
Code is shared and often cached, but each process has its own page tables. One line of those maps 32 kB, which may be why so few hints do best.

## Large controllers

A program of over 1,024 buffers got no hints at all. [That was chosen](cost-of-a-centre.md) by instructions, on a tape that was replayed without sleeping. In a real process its profile is a list of single loads.
These are pairs side by side, in us a trigger of the largest interlocking of `country` 320, which has 635 stages. Pairs vary by a tenth, so they are only hints.

| Change | Before | After | Kept |
|---|---|---|---|
| Hints up to 16,384 buffers | 3,212 | 2,787 | yes |
| That, and three rows back | 2,583 | 2,393 | yes |
| Three rows back and the cells' contents, on top of the first | 2,594 | 2,287 | yes |
| Huge pages, on top of the first | 2,090 | 2,325 | no |

## Recorders

| Change | Before | After | Kept |
|---|---|---|---|
| Ask for each receipt's cell before writing any, us a controller | 46.6 | 45.7 | no |
| That, and no hints for the cells of the step before | 38.0 | 37.0 | no |
| `O_DIRECT` with `O_DSYNC`, us for a bare commit | 116, 120 | 115, 115 | no |

On six one-core hosts, recorders take 30% of all CPU, and `fdatasync` alone 10%. Three of those ten points write the journal's inode, whose time has changed. This ext4 has no journal of its own, and we found no safe way for a process to avoid that write.

## What is left

- A recorder on every small host makes 200 commits a second. Fewer would delay each reaction.
- A build that is guided by a profile should shrink the 29 us. It needs a new profile after every change to the source, and was not tried.
- Compression is a fifth of a recorder's time in a zone of 640. A smaller window would cost disk writes.
