# Direct calls

**Two compiler flags take 7% off a leader, and about 6% off all roles together. The aim of 143 us a controller-tick is still far off.** The change is `8306d7dc`.

## Problem

A controller-tick took 230 us, and no function of a leader had over 4% of its samples. [Warm code had halved the channels' time](one-copy-of-the-cells.md#where-a-triggers-time-goes), so we read the machine code for what a cold processor does badly.

**Channel A made 5,370 of its 6,542 calls through the global offset table.** With full RELRO, `rustc` does that for every function that another crate could call, even in one unit and after link-time optimisation, and the linker may not shorten such a call.
Each process has its own copy of that table, of 51 kB. So such a call waits for a cold line of data before the processor knows which code to fetch.

## Method

This machine has no hardware counters, so we counted no cycles or misses. Profiles are from `perf record -e cpu-clock` on five cores of a busy machine, with `junctions` 120 or 160 on them.
Two builds were compared by running a deployment of each at once on those cores, at a niceness of 1, so that neither took a real-time priority.

## Options

| Option | Leader | Standby | Kept |
|---|---|---|---|
| `-C relro-level=partial`, with `-z now` for the linker | 78.0 us for 84.0, and 71.0 for 75.8 | 31.3 for 34.0, and 32.8 for 37.5 | yes |
| The same addresses in every process (`setarch -R`), on top of direct calls | 71 and 75 for 67 and 75 | 37 and 32 for 32 and 34 | no |
| The heap on one huge page | -2% | -5% | no: each process then has 3.1 MB for 1.5 |
| The stack on that page too | -3% | -6% | no |
| `-C relocation-model=static` | not tried | | It gives up address randomisation, and procedural macros then need a `--target`. |
| `lto = "fat"` | not tried | | It would merge the two channels' equal functions. |
| A profile-guided build | [16%, earlier](calm-triggers.md#not-done) | | A profile goes by symbols' hashes, so it fits one compiler and one state of the source. |
| A program for nodes alone | not tried | | Its 4 to 8% were measured with a static link, and so were probably these calls. `lockstep-opcua` is a program of its own, so nodes do not link it. |

The first row's build also had [buffered commits](cheaper-commits.md). All roles took 281 us for 303, and 285 for 300. The huge pages came from a preloaded library, which gave each variant a third of one deployment's controllers, in three rounds.

The program keeps full RELRO. Its table has 6 kB, and the C library's stubs now lie in the bytes that a controller hashes before any cell leaves. The test of the channels' code follows those stubs, since it would otherwise miss a shared library call.

We first put those stubs inside that section, which GNU ld refuses. `dc8de5b7` gives them sections of their own. That was tried on a small program with both linkers, and on ours only with LLD.

The flags cannot come from `build.rs` or a profile on stable Rust. So `cargo install --path` has them, and `cargo install --git` does not.

## A wrong figure

We first patched the 6,680 calls in a copy of the old binary, and leaders seemed to gain 15 to 22%. But two of the three deployments ran the patched file, and probably [shared its code in the caches](calm-triggers.md#how-it-was-measured).

## Where the time goes

These are one run's samples of `junctions` 160 with direct calls, in us a controller-tick. The benchmark counted 232 in all, of which 16 were a compression that [has since become cheaper](cheaper-commits.md).

| Role | All | Kernel | The dearest parts of ours |
|---|---|---|---|
| Leader | 69 | 6.5 | the loop 8.7, hints 8.0, `memmove` 2.8, the steps of both channels 3.3, the code's hash 2.2 |
| Standby | 23 | 6.0 | the loop 7.8, the code's hash 2.1, hints 1.3 |
| Recorder's committing thread | 46 | 9.8 | compression 16, samples 2.4, checksums of replicas 2.7 |
| Medium | 36 | 14.7 | |
| Driver | 28 | 6.2 | following lamps 4.2, printing 1.5, looking for changed cells 1.5 |

Over half of the loop is four instructions just after the sleep, which wait for the page tables. So a standby's own work is about 9 us, and the rest is its wake-up.

## What stands between this and the limit

Nothing that we tried on the code's layout or its pages is worth over 7%. Two wake-ups take about 28 us, and each of the rest is a duty that every tick has: two channels, three entries, three receipts and two drivers' visits.
A tick of 143 us needs fewer of those, and [committing only changes is unsafe](commit-only-changes.md) as it stands. Drivers were profiled and not changed. They follow about fifteen pointers for each port, with no hints, which might be worth 5 us (argued).
