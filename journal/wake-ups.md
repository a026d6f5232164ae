# Wake-ups, and the cost of a small host

## Problem

A one-core host takes 450 to 770 us for a controller-tick, and the aim on one large machine is 65. **That aim is still missed by more than a factor of two.**

These are the processes of one host, from `lockstep-bench run junctions --controllers 60 --pin` on six one-core hosts of a loaded machine:

| | Count | us in 20 ms, each | Times on the processor in a second, each |
|---|---|---|---|
| Recorder | 1 | 1,360 | 900 |
| Controller | 10 | 111 | 54 |
| Driver | 1 | 800 | 650 |
| Medium | 1 | 710 | 540 |
| Standby | 10 | 54 | 51 |

That is 63 wake-ups a tick. A bare timer costs 30 us, so they set a floor of about 1,900 us, of the 4,600 that were measured. Each wake-up then runs code that the processor has forgotten, and the profiles are flat.
A recorder spends 28% of its time in `fdatasync`, 7% in writes, and 6% on checksums of its own memory. In a zone of 220 controllers, compression takes 18%.

## Options

Five such deployments ran side by side on an idle 32-core AMD EPYC virtual machine, each on six cores. A figure is a variant's CPU as a percentage of the unchanged build's in the same run.

| Change | Controllers | All processes | Kept |
|---|---|---|---|
| One codegen unit for each crate that a trigger runs | 92, 97, 92, 98, 101, 96 | 95, 97, 95, 99, 102, 99 | yes |
| The same, optimised for size | 116, 118, 115 | 109, 106, 111 | no |
| The program's code on huge pages | 96, 98, 95, 104, 102, 101 | 100, 98, 97, 101, 106, 101 | no |
| That, and a prefetch of the hot functions | 101, 98, 103 | 101, 97, 101 | no |
| Every heap on huge pages | 96, 102, 106 | 96, 102, 104 | no |
| A driver looks every 4 ms instead of 2, and a recorder steps every 10 ms instead of 5 | 101, 103, 105 | 89, 89, 94 | the driver's half |

We guessed that a trigger waited for its code to be fetched. But smaller code lost, and prefetching it gained nothing. All these builds had the hot functions side by side,
and we did not confirm that the kernel granted the huge pages. The code is on the branch `code-on-huge-pages`.
Prefetching each share of code before its hash gained about 1% of a standby's profile, and is on `warm-code-hash`.

In the last row, drivers saved 12 to 18% and recorders 23 to 28%. The driver's half should add 1 ms to a lamp's mean age, and applies only on machines of one or two cores.
The recorder's half would add 2.5 ms to each commit. It also blurs the silences by which a leader is judged, and needless takeovers already cause most falls. So it needs a trial on real machines first.

Three earlier changes save wake-ups or their work, but their separate figures were lost. A driver samples only the ports that have news. A busy medium lets datagrams gather for 0.5 ms, or for 2 ms on a small machine, which adds at most that to a hop.

## Result

`d7d71288` ran in turn with the kept changes, [those for a centre](cost-of-a-centre.md) and the prefetched hash. Drivers there also skip values that they have had and bells that they have rung, which was not timed apart.
The machine was idle, but its host was short of CPU.

| us a controller-tick | Before | After |
|---|---|---|
| `scripts/bench line 640` | 162, 156, 141 | 153, 153, 141 |
| Its controllers | 96, 93, 84 | 92, 92, 82 |
| Six one-core hosts | 482, 495, 469 | 468, 490, 298 |
| Their drivers | 76, 80, 71 | 56, 63, 34 |

In the last run every process was a third cheaper, so that was the machine. Only the drivers' gain is larger than the noise.

**`junctions` with 5,000 controllers did not save a tick in every stream within 75 s, in either of two runs.** In each, the machine's processors waited over 500 s in all for their host.
We do not know whether that was the cause, and the older build was not tried at that size.
