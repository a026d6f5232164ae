# Attempts to make two channels cheaper

## Problem

The aim is 65 us a controller-tick over all processes at 640 controllers, and 48.5 Hz for 5,000 controllers of `junctions` on 32 cores.
**The first aim is missed, the second was not run at full size, and none of the changes below was kept.** They do show where the time does not go.

*Idle* figures are from `scripts/bench`, for 6 or 7 s on an idle 32-core AMD EPYC virtual machine. The builds ran in turn with fresh seeds, and every export matched the reference.
*Side by side* figures are hints from 48 controllers of `junctions` for each variant, all running at once on a machine with a load of 35 to 180. They are three samples of one run.

| Idle, in us for each controller and 20 ms: median (range) | Controllers | Recorders | Media | All, for a tick | Hz |
|---|---|---|---|---|---|
| `line` 640 at `f036b97f`, four runs | 72.7 (71.5-74.8) | 19.9 (19.6-20.4) | 11.1 (10.6-11.6) | 108 (107-110) | 49.5-49.8 |
| `line` 640 at `fae8faab`, three runs | 70.4 (69.7-71.0) | 21.0 (18.9-23.9) | 15.7 (14.2-17.6) | 112 (107-116) | 49.4-49.7 |
| `junctions` 625 on 4 cores at `fae8faab`, three runs | 64.4 (57.7-69.7) | 19.1 (17.5-21.1) | 13.7 (12.6-15.3) | 114 (104-116) | 42.4-45.1 |

The last row has as many controllers to a core as 5,000 on 32. The first two rows are from different machines, so the media's rise is only a hint that [the gate](../docs/internals/gate.md), which came between them, costs about 4 us.

## Roofline

A bare timer costs 30 us, and the other processes take about 40. So the aim is missed even if both channels cost nothing: recorders and media must become cheaper too.
At 48.5 Hz, 32 cores give each of 5,000 controllers 132 us a tick, with no idle time at all.

The machine has no hardware counters, so we single-stepped one trigger in each of four controllers of `junctions`, in a release build of `f036b97f`.
Stepping delays a trigger, so it may have had more than one tick's work.

| One trigger | |
|---|---|
| Instructions | 109,000, 116,000, 151,000 and 165,000 |
| Cache lines of code | 2,300 to 2,700, or about 150 kB, on 133 to 152 pages |
| Distinct jumps taken | 1,600 to 2,000 |
| Functions, over all four | 185, which are 364 kB long |
| Pages of the heap that one controller touched in three triggers | 54 |

| Instructions in a trigger, both channels together: the mean of the four | |
|---|---|
| Hashing machine code | 24,600 |
| `Running::exchange` and `Engine::obstacle` | 23,700 |
| `Receivers::sample` | 13,500 |
| Functions of serde and postcard | 12,900 |
| The model's own operations | 11,900 |
| `Senders::show` | 8,100 |
| Asking for cache lines | 5,600 |

At an assumed two instructions a cycle and 3 GHz, 110,000 instructions take 18 us before any miss. In a profile under load, the kernel had 31% of a controller's time, the loop 8%
(nearly half of it just after the sleep returns), hashing code 5.5%, and asking for cache lines 5.4%. No other function had 3%. The program's digests had under 0.5%, and channel B's arithmetic 1.3%.

## Options

| Change | Measured on | Controllers before, us | After |
|---|---|---|---|
| All controllers of a host hash the same share of code at a time | idle, `line` 640 | 74.8, 72.2, 71.5, 73.1 | 71.5, 72.8, 68.9, 71.4 |
| | the same again, from `fae8faab` | 70.4, 69.7, 71.0 | 74.8, 72.6, 75.8 |
| | idle, `line` 40 on one core | 67.0, 73.1, 63.2 | 66.3, 63.7, 66.9 |
| | idle, `junctions` 625 on 4 cores | 64.4, 57.7, 69.7 | 60.5, 64.5, 76.0 |
| Built with `-Crelro-level=partial -Clink-arg=-Wl,-z,now`, on top of the first row | idle, `line` 640 | 71.5, 72.8, 68.9, 71.4 | 71.2, 71.8, 68.2, 73.0 |
| The heap on a huge page | side by side | 155, 152, 147 | 146, 157, 154 |
| `malloc` without its caches, which touches 38 pages | side by side | the same | 147, 155, 153 |
| Allocations over 8 kB outside the heap | side by side | the same | 146, 159, 154 |
| Prefetching the 2,704 traced lines of code early in each trigger | side by side, two copies of each | 97.0, 98.3, 97.2; 96.6, 95.7, 98.4 | 93.4, 94.6, 96.4; 92.4, 90.9, 93.7 |

**Hashing in step.** Twenty controllers on a core each hash another 35 kB of the same 1.7 MB in a period, which we guessed would sweep the core's 1 MB cache. So each began at the share that the machine's clock
named, and took an extra turn in eight when it was out of step. No timer moved, and no share was skipped. It gained 1.3 us on one machine and lost 4 on the next, so it was reverted.
The commit is "Have a host's controllers hash the same share of their code at a time".

**Direct calls.** Three quarters of the calls in channel B and the comparator go through the global offset table, whose pages are private to each process. We guessed that each was a cold miss.
The flags are meant to make the calls direct, though we did not disassemble the result. They gained nothing.

**Pages of data.** We guessed that address translation for a scattered heap was the main cost. A huge page should bound what an arena could gain there, and it gained nothing.
The host's own page tables may hide a gain that a real machine would have.

**Prefetching code** gained about 4%, in a preloaded library with one binary's addresses in it. A real version needs the hot lines to lie together, and half of each hot function is cold.

## What is left, by our estimate of the gain

None of these has been tried.

1. **Recorders and media**, which take 37 us at 640, and 130 on one core with 40 controllers. Over a quarter of their samples under load were in switching tasks and in releasing the kernel's locks, so count their wake-ups first.
2. **Fewer instructions in the engine and the links.** They run 45,000 round the model's 12,000, and each saving counts in both channels. One way is to look again only at stages whose inputs have moved.
3. **A build guided by a profile**, which would part hot code from cold code, and then a prefetch of the hot part. It needs a profile for each release, and `channel_code` must pass on the result.
4. **Fixed layouts for the log's frames, notes and epochs** in place of serde. Channel B alone spends 1,600 instructions a trigger on writing epochs.
5. **Less code to hash**, for at most 5% of a controller. Channel A's section has 1,000 kB and channel B's 630 kB, so some 370 kB is probably code that only other processes run. XXH3 is also built for SSE2 only.
6. **Standbys and drivers**, which were not profiled.

## In turn with the release

`scripts/bench line 640` took 141, 139 and 125 us a controller-tick at `46435af0`, against 75, 75 and 79 at `18f93c1f`, over about 3 s each on an idle virtual machine with 32 cores. Controllers took 76 to 87 of that, against 38 to 41.
With 5,000 controllers of `junctions`, neither build got every stream moving within 30 s, in three runs each.
