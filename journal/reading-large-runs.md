# Reading a large run

## Problem

`verify` did not finish in 10 s at 6,000 controllers, and on a large stopped run it spun in the kernel. Profiles of `line` at 3,000
showed four causes.

| Cause | Share of samples | Remedy |
|---|---|---|
| the reference, on one core | 20% of a run of 1,820 ticks, and most of its wall time | bands and parts |
| pages of about 60 ticks, for each of which a recorder unpacked blocks of several hundred | about 16% of that run | pages of 256 ticks, up to 16 million values; one decompressor a thread |
| the lock on the address space | 51% of a run of 250 ticks | grow each heap once |
| each zone read the whole plan | not timed | read it once |

A stopped zone was also closed after half a second without a read, and recovered again for the next page. Wider pages
would have made that the rule. Now whoever finds it locked leaves a byte in the lock, and only then is an idle zone closed.

## The reference

Ticks a second on one thread, for `ring` at 3,000 (373,000 rules). These are hints from a heavily loaded machine. Only the last
was committed.

| Design | Ticks a second |
|---|---|
| parts, on bare bits until a value is undefined | 410 to 470 |
| the arithmetic inlined | 415 to 700 |
| rules sorted by depth and operation | 325 to 440 |
| a loop for each operation, over rules of 24 bytes | 380 to 820 |
| only operands stored, all loops in one function | 420 to 575 |
| each loop a function of its own | 710 to 820 |

We guessed that the jumps were mispredicted, and sorting alone gained nothing. With separate loops the samples moved to the loads of
rules, and with compact rules to spilled registers. Every loop still calls the one `Rule::evaluate`.

Rules that read each other within a tick form a part, and parts run side by side. `reconvergent` is one part, and gains nothing from threads. On
rayon's common pool of 20, over a third of all samples were threads looking for work between ticks. So there is a thread
for each 32,768 rules, and at most eight.

## The heap

glibc grows a thread's heap by an `mprotect` for each allocation that does not fit: 123,000 calls for 42 stores.
`MALLOC_TOP_PAD_=16777216` took system time from 9.8 to 3.3 s, which confirmed it. `mallopt` needs `unsafe`, and another allocator
would change every controller's memory. So each opening thread allocates and frees 30 MiB twice, which grows its heap
in one call, and the journal is replayed through one buffer.

## Result

`verify` on `line`, in millions of values a second: the median of three runs in turn on an idle 32-core machine, then the
worst. Both clusters ran at once for 20 s or more, and kept 49.9 Hz.

| | `d059d9e` | `3b8365a` |
|---|---|---|
| 640, running | 2.5 (2.0) | 5.1 (4.5) |
| 640, stopped | 3.0 (2.9) | 8.1 (7.2) |
| 3,000, running | 2.4 (1.9) | 6.4 (5.9) |
| 3,000, stopped | 2.8 (2.6) | 10.7 (10.6) |

`verify` still replays from tick 0. A stopped zone's three stores are all opened and laid out, though one is read.
