# Where the time goes

The main job is `junctions` with 640 controllers at 50 Hz, with 640 standbys, 16 drivers and 15 recorders on 16 hosts. The code is `259f6a52`, in a release build.

**No cluster was available, so the largest size is one virtual machine with 32 AMD EPYC cores and one disk.** The hosts share it over loopback, so the tables count controllers and not machines.

- The steady run is about 1% over its limit in time, but takes about nine times the least CPU. No other phase is within twice its limit.
- The tail from 90% to the last controller is under 50 ms in each phase. The start and the stop keep two thirds of the cores busy, and the other phases mostly wait.
- The rate holds up to 1,200 controllers and collapses by 1,600, because media and recorders wait for a core.

## The table

A cell is the median of [four runs](#each-run), in ms. The columns 50%, 90% and Last say when so many controllers had finished, and the worst run is in brackets. Every value in every run equalled the reference.

| Phase | 50% | 90% | Last | Limit | Last over limit | How the limit is counted |
|---|---|---|---|---|---|---|
| Plan: `bundle`, which is one process | | | 1,186 (1,235) | 115 | 10 | Its 3.7 s of CPU, on 32 cores |
| From the hosts' start to the first saved tick | 758 | 767 | 777 (818) | 300 | 2.6 | 16 parents start and reap 1,280 of `lockstep --version` in that time |
| 900 steady ticks | 18,201 | 18,214 | 18,227 (18,536) | 18,000 | 1.01 | The clocks' 20 ms a tick |
| A host dies: its 40 controllers save again | 108 | 144 | 160 (177) | 41 | 3.9 | One period to miss a beat, one to make a tick, and one fsync |
| The same: all 640 save again | 157 | 172 | 199 (225) | 41 | 4.9 | The same |
| A change is prepared, while trains run | | | 12,308 (13,825) | 1,000 | 12 | The CPU of two plans and of the start above, on the 17 spare cores |
| Its pause, to the first new tick | 390 | 416 | 438 (505) | 22 | 20 | One period, and an fsync each for the decision and the tick |
| `verify` of 5.7 million values, while trains run | | | 1,876 (2,612) | 195 | 10 | Its 3.3 s of CPU, on the 17 spare cores |
| `stop`, until a controller has ended | 116 | 209 | 255 (259) | 32 | 8 | 1,280 of `sleep` are killed and reaped in that time |

The limits for `bundle`, `verify` and preparing a change take today's work as given, so less work could beat them. The command `stop` returns after 1,378 ms, since hosts spend a fixed second on passing their last events on.

The steady run takes **14.7 cores, against a limit of 1.7**. That limit is 1,280 processes that only wake at 50 Hz, at a measured 24 us each, and twice the 1 ms that `reference` takes for a tick of the whole model.

| Single request, ms | Typical | Slowest 1% | Limit, typical and slowest 1% |
|---|---|---|---|
| Sensor to lamp (`aspect_N`, which neighbours read) | 57 | 105 (189) | 11 and 21 |
| Sensor to driver, on one controller (`occupied_N`) | 20 | 41 (78) | 11 and 21 |
| Sensor to the stored `aspect_N` | 52 | 99 (173) | 10 and 20 |
| Sensor to the stored `occupied_N` | 16 | 35 (59) | 10 and 20 |
| A tick: from its stored input to its stored `aspect_N` | 38 | 77 (120) | 0, if both shared a commit |
| `lockstep set`, in one run | 49 | 74 | 11 and 21 |
| The same by HTTP | 40 | 71 | 11 and 21 |

The slowest 1% begin at the figure given. A limit is the wait for the next trigger, one bare fsync of 0.85 ms, and one bare round trip of 0.12 ms. A stored time is taken just before its fsync, so its limit has only the wait.
The recorders' own fsyncs took 0.9 ms, and 5.8 ms at the 99th percentile.

## Computing, sending, disk and waiting

These are percentages of the 32 cores, from the start of each phase to its 90%, or to its end if it has none.

| Phase | Computing | Sending | Disk | Making and ending processes, and page faults | Waking, and other kernel work | Not running | Taken by the hypervisor |
|---|---|---|---|---|---|---|---|
| Plan | 7 | 0 | 0 | 1 | 1 | 90 | 0 |
| Start | 30 | 4 | 3 | 22 | 9 | 32 | 2 |
| Steady | 29 | 6 | 2 | 1 | 8 | 54 | 16 |
| A host dies | 22 | 6 | 2 | 5 | 5 | 60 | 9 |
| Preparing a change | 34 | 7 | 2 | 2 | 8 | 49 | 12 |
| Its pause | 27 | 6 | 2 | 9 | 11 | 47 | 8 |
| `verify` | 32 | 8 | 2 | 1 | 7 | 50 | 10 |
| `stop` | 15 | 3 | 1 | 40 | 6 | 35 | 5 |

The last column is counted apart, and overlaps the others. The next table has percentages of each process's own time in the steady run. A recorder's fsync includes some running and some waiting for a core.

| Role | Cores in all | Running | Waiting for a core | In fsync | The rest is sleep, until |
|---|---|---|---|---|---|
| 640 controllers | 4.6 | 0.7 | 0.5 | 0 | the next trigger |
| 640 standbys | 2.2 | 0.3 | 0.4 | 0 | the next trigger |
| 16 media | 2.6 | 16 | 6 | 0 | a datagram or the next refresh |
| 16 drivers | 2.2 | 14 | 5 | 0 | a scan or the next look |
| 15 recorders | 2.8 | 19 | 6 | 24 | the next step |

The machine made about 120,000 wake-ups, 60,000 packets and 2,700 disk flushes a second. It sent about 45 MB and wrote about 40 MB a second.

## What each phase waits for, and why the last were last

More work was seldom the reason. In each phase of each run, the rank correlation between a controller's CPU time and its finish was between -0.2 and 0.2.
But with seeds 1 and 4, up to 10 of the 16 busiest controllers were among the last 64 of a phase.

| Phase | What it waits for | The last controllers |
|---|---|---|
| Plan | Its own serial work. It uses three cores on average. | |
| Start | Every controller's process runs by 430 ms, and `begin` returns at 450. Recorders commit steadily only from 600 to 750 ms, and we did not find what they wait for. | All wait for the recorders, and finish within 50 ms of each other. |
| Steady | The clocks, and the hypervisor. The median controller made 49.8 ticks in the 32 seconds in which under four cores were taken, and 47.9 in the 17 seconds with seven or more. | They wait for others. They trail the median by up to 17 ms throughout, and that lag goes with the age in their plan (correlation 0.3 to 0.75). |
| A host dies | The time-out and the election. The takeover's event comes 59 to 108 ms after the kill. | They wait for others. The stall reaches nearly all controllers, and the last six of each run were on hosts that lived. |
| Preparing a change | Steps in turn. `change` plans for 3.8 s, and the cross-check plans again for about 4 s. Starts are spread over 2 s on purpose, and 2.3 s more pass before the pause. | |
| Its pause | [A chain of steps](gap-at-a-change.md#where-the-time-goes), with half of the cores free. | They come by host: one host had 13 to 35 of the last 64, where four is its share. |
| `stop` | Cores, while the kernel frees 1,280 processes. Controllers wait for a core 25% of the time. | They come by host: one host had 22 to 40 of the last 64. |

## Pushing it

Each row is one run of 8 calm seconds, on 16 hosts unless it says otherwise. The rate should be 48.5 Hz. Cores include about 0.5 for the measurement. Every value equalled the reference here too.

| Railway | Hz | Age p99, ms | Falls | Needless takeovers | Cores running | Cores idle | Media run, % | Media wait for a core, % | Recorders wait for a core, % |
|---|---|---|---|---|---|---|---|---|---|
| `junctions`, 640, the quietest run of 20 s | 49.85 | 142 | 0 | 1 | 15.3 | 14.9 | 17 | 2 | 2 |
| 960 | 49.6 | 152 | 0 | 0 | 20.3 | 10.1 | 21 | 9 | 8 |
| 1,120 | 49.4 | 178 | 0 | 0 | 21.8 | 9.0 | 22 | 13 | 11 |
| 1,200 | 49.0 | 182 | 0 | 4 | 22.8 | 9.2 | 22 | 13 | 11 |
| 1,280 | **48.4** | 268 | 0 | 13 | 23.9 | 7.6 | 22 | 20 | 18 |
| 1,280 on 32 hosts | **47.1** | 240 | 0 | 0 | 25.3 | 6.2 | 15 | 30 | 28 |
| 1,600 | **9.0** | the limit | 11,456 | 1,466 | 24.6 | 3.7 | 13 | 69 | 62 |
| 2,000 | **1.3** | no lamp was live | | 3,200 | 26.9 | 4.5 | 11 | 83 | 52 |
| `slips`, 640 | 49.5 | 225 | 0 | 0 | 13.2 | 19.6 | 13 | 0.4 | 0.4 |
| `clique`, 640 | **45.9** | 239 | 0 | 0 | 22.7 | 9.5 | 26 | 9 | 7 |

## What stands in the way

**The CPU that each wake-up costs.** An ordinary controller takes about 130 us a trigger, and a standby that computes nothing takes 68, where a bare wake-up takes 24. [Cold lines](cold-lines.md) has the causes.
At 1,280 a controller-tick takes 373 us over all roles, so even 32 full cores would hold only 1,700 controllers.

**The collapse comes before the cores are full.** From 1,280 to 1,600, the controllers' CPU rose from 7.7 to 8.7 cores although the rate fell to a fifth. The media's CPU *fell* from 3.5 to 2.1 cores, and their wait for each turn rose from 0.16 to 1.2 ms.
So timers crowd out the processes that every tick waits for, as on [other crowded machines](crowded-machines.md). The remedy from there did not apply, since each supervisor counts only its own controllers against all 32 cores.
We have not separated how much the needless takeovers add. At 2,000, `status` heard no host at all.

It is not one busy thread: at 1,280 the busiest ran 35% of the time, and halving each host's share lowered the rate. It is not the disk either, whose median fsync was still 0.8 ms there.

`clique` misses the rate with nine cores idle, and its busiest thread runs 45% of the time. We did not find what it waits for.

## Each run

| Seed | Cores taken by the hypervisor | Hz | Age p99, ms | Saved gap at the death, ms | Saved gap at the change, ms | Lamps that fell at the change |
|---|---|---|---|---|---|---|
| 1 | 5.9 | 48.65 | 366 | 185 | 491 | 640 |
| 2 | 4.2 | 49.45 | 177 | 180 | 367 | 86 |
| 3 | 6.6 | 49.20 | 208 | 155 | 445 | 629 |
| 4 | 3.3 | 49.85 | 142 | 136 | 415 | 13 |

Another small cluster, at least partly at real-time priority, took about two cores during the first run and the first half of the second. A search of files took 0.6 of a core during the run of 1,120. Nothing else but the kernel's threads took over 0.1 of a core.
A run of seed 1 with no instruments gave 49.8 Hz and an age of 134 ms on 13.5 cores, while the hypervisor took 1.5. So the instruments and the hypervisor together may add a tenth to the CPU above.

## Not measured

- Separate machines, a real network and a disk for each recorder. So no row can show a slower machine, and sending is only the CPU that it takes.
- The time at which a controller latches or fires a tick, which nothing records. So a request's wait is not split into triggers, hops and commits.
- `set` beside drivers. It ran on `lockstep run --standby`, whose inputs come from feeders.
- Modbus, links between areas, a long history, and any run of over a minute. Each larger size ran once, so the break may lie a step either way.

## Method

```sh
lockstep-bench run junctions --seed N --seconds 20 --warm-up 3 --changes 1 --deaths 1 --out DIR     # N from 1 to 4
lockstep-bench run KIND --controllers N --seed 1 --seconds 8 --warm-up 3 --out DIR                  # pushing it
perf record -a -k CLOCK_MONOTONIC --kernel-callchains -e cpu-clock/freq=199,call-graph=fp/ \
    -e ext4:ext4_sync_file_enter -e ext4:ext4_sync_file_exit -e sched:sched_process_exec \
    -e sched:sched_process_exit -e signal:signal_generate --filter 'sig==9' -o /dev/shm/perf.data   # beside each
```

Each run had its own network and process namespaces. `--lockstep` named a shell script that timed each command, and kept the output of the audit's `export --times`. Before `stop`, it also ran `verify` and `export --inputs --times 'track_*'`.
It skipped `plan` when pushing. The run of 1,600 was cut off after its audit, so its figures are from `lockstep-bench report`.

| Figure | Source |
|---|---|
| A controller has finished a tick | The latest time of that tick among its streams, in `export --times`. |
| Start | From the first `lockstep host` to tick 0. |
| Steady | From the median controller's finish of the first tick of the calm time, to the 900th tick after it. |
| A host dies | From the SIGKILL in the trace, to the end of each controller's longest gap that begins within 600 ms. |
| A change | It is prepared, and its pause begins, when the first controller has finished the old plan's last tick. |
| `stop` | From the command's start to each controller's exit in the trace. |
| Running, and waiting for a core | Each thread's `/proc/TID/schedstat`, read every 50 ms, or 200 when pushing. So the shares of the shortest phases are rough. Idle and stolen time are from `/proc/stat`. |
| The kinds of running | The samples' kernel stacks, scaled to the total of `schedstat`. Sending is all socket code and the media's own code. Computing is all other code outside the kernel. |
| Sensor to lamp or driver | The benchmark's reactions, about 1,300 a run. The stored times are counted from the same trains' scans. |
| `set` | 640 commands of each kind, eight at a time, each to another controller's `speed_N`. |
| Bare figures | Small C programs: 1,280 processes that sleep to 20 ms deadlines, 16 that each overwrite 4 kB and call `fdatasync` every 5 ms, and two that echo 1,000 bytes by UDP. |
