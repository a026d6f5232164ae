# Thousands of controllers on one machine

## Problem

`junctions` with 5,000 controllers should run at 48.5 Hz on 32 cores. `scripts/bench` gave up on it after a fixed time, so there was no figure at all.
The limit was only the script's, which now waits for as long as the start makes progress. Every stream then saved a tick after 41 s.
**The rate is missed by far: the best that we saw was 11 Hz, and 9.4 with the priorities that were kept.** 2,400 controllers hold 49.7 Hz.

## Roofline

At 48.5 Hz, 32 cores give each of 5,000 controllers 132 us a tick. At 2,400, a tick took 180 us, so 5,000 would need about 45 cores.
A trigger that fires nothing still costs 65 to 70 us, since [its time goes to cold lines](cold-lines.md). So the ordinary controllers' timers take 17 cores at any rate.

## Options

These are single spans of 3.5 s on an idle 32-core AMD EPYC virtual machine, with seed 11. Each column is one run, whose policy a script changed from outside.
A rate is that of one stream, and values were not checked. The script is on the branch `crowded-policies`.

| Controllers' policy, in Hz | 2,400 | 3,500 | 5,000 |
|---|---|---|---|
| The kernel's default | 49.7 | 16.9 | 4.6 |
| **`SCHED_BATCH`, with a niceness by size** | 49.7 | 20.3 | 9.4 |
| That, with each ordinary controller pinned to one of 22 cores, and all else on ten | 49.4 | 30.9 | 11.1 |
| Pinned and `SCHED_BATCH`, with no niceness | 47.4 | 22.0 | 4.9 |
| Pinned, with every node at real-time priority | 48.6 | 30.0 | 3.1 |
| Real-time priority alone | 28.3 | 2.8 | 0 |

We kept the second row, for over 80 controllers to a core. It needs no privilege. Pinning gains more at 3,500, but its split of the cores suits only one model, and a busy core would trap its controllers.
An earlier series lost a quarter of its cores to the machine's host, and gave 1 to 3 Hz at 5,000 under every policy.

On two cores of a loaded machine, real-time priority was best. It also shut out the other load, which flatters it. So a small machine keeps that priority up to 160 controllers to a core, as before.

| Two cores, in Hz | 160 | 230 | 310 |
|---|---|---|---|
| The kernel's default | 48.9 | 39.1 | 28.3 |
| `SCHED_BATCH`, with a niceness by size | 47.4 | 36.9 | 20.0 |
| Niceness 19 for all | 41.4 | 24.9 | 26.3 |
| Real-time priority | 50.0 | 45.6 | 41.8 |

## Wrong guesses

- That what wins on two cores would win on 32. Real-time priority took 11 to 17 cores in the kernel there, probably in moving tasks between cores.
- That the junctions were what starved first. At 3,500 they waited for a core 10% of the time and recorders 13%, but **media waited 74%, while five cores were idle**.

We take the cause to be that media wake each other with datagrams, and the kernel moves a task towards its waker. So a medium with twelve or more peers now [lets datagrams gather](wake-ups.md), even if all are on its own machine.
That applies from about 2,650 controllers. **This change is only argued: its gain by itself has not been measured.**

## After the flat engine

Do 2,500 controllers of `junctions` hold 48.5 Hz on 32 cores, and do 5,000 make 20 Hz with no needless takeover? What makes up the gap at a change of 640? Each needs a whole idle machine.

**Two rented machines could not tell.** On the first, which was about half as fast as ours, `8dd3cbd9` saved no tick with 2,500 controllers, while about 600 leads moved each second, and 5,000 did not begin. The second lost 57% of its time to the hypervisor.

### On an idle machine of 32 cores

Each row is one run of `lockstep-bench run junctions` for 6 s, with standbys and drivers on 16 hosts. The switches are in `e22d707e` and `f41eb07a`. *No result* means that the run and its check did not end in 55 to 80 s.

| Controllers | Priorities | Hz | Elections | us a controller-tick |
|---|---|---|---|---|
| 640 | None, as in the product | 49.7 | 0 | 236 |
| 640 | Services, and controllers with files over 6 kB, are real-time | 49.7 | 0 | 268 |
| 1,600 | None | **48.5**, for the release's 0.25 | 0 | 290 |
| 2,000 | Services and those controllers | 16.7 | 1,557 leads moved | 920 |
| 2,500 | None | no result | | |
| 2,500 | Controllers have a niceness by size | **0** | 2,847 | |
| 2,500 | Services are real-time, alone or with controllers over 64 kB or 6 kB | no result, in four runs | | |
| 2,500 | Services are real-time, and controllers have a niceness | **22.0** | 71 | 524 |
| 2,500 | Services and controllers over 3 kB are real-time, and hosts rest once the canary waits for 12% | 14.3 | 32 leads moved | 765 |
| 5,000 | A niceness, with or without real-time services | did not begin in 80 s | | |

**Both targets are missed, and a large machine still collapses.** At 290 us, 2,500 controllers need 36 cores, so no priority can give them 48.5 Hz. Nothing of this is in the product: real-time services cost 13% more at 640, and cure nothing alone.

- A niceness is given only to a host with over 80 controllers for each core of the machine. Sixteen hosts that share a machine never count as crowded.
- Hosts seem not to rest there, since standbys cost as much as ever. We argue that 100 waiting triggers on each core delay the canary by only 5 ms, which is under its mark of 30%. We did not trace that.
- So the next try is the row of 22 Hz, with a canary that shares the controllers' niceness, and with crowding counted for the machine.
