# The starting point of 0.7

These are the figures of `f04df5c6`, on which the work on speed was chosen. Each row is one run of `lockstep-bench`, in which every value equalled the reference.

One machine is 640 controllers on 32 cores, as 16 hosts. Three sites are the same on 63 rented one-core machines, 10 ms apart in round trip. The country is 5,000 controllers on 400 machines, with round trips of 2 to 40 ms and 0.1% loss.

## Calm running

| Calm running | Hz | Age p50 in ms, and `plan`'s greatest | Falls a minute | Needless takeovers a minute | us a controller-tick |
|---|---|---|---|---|---|
| One machine, `junctions` | 49.5 | 139, 174 | 0 | 0 | 520 |
| The same with 1,600 controllers | **0.25** | no lamp was live | | 20,000 | |
| Three sites, `line` | 48.35 | 168, 212 | 105 | 126 | 620 |
| Three sites, `junctions` | **37.1** | the limit, 355 | **72,579** | 238 | 821 |
| A country | **29.0** | the limit, 430 | **710,000** | 1,100 | 1,092 |
| The limit | 50; 49.5 on the three sites' stalls (simulated) | | 0 | 0 | 54 for two bare timers and the model; about 125 in prototypes |

On one machine, controllers take 152 of the 520 us, recorders 113, media 89, drivers 81 and standbys 74.

## Faults

| Longest saved gap, ms | A host dies or is cut off | A site is cut off | It returns | A change |
|---|---|---|---|---|
| One machine, `junctions` | 125, 175 | | | **467**, and 636 of 640 lamps fell |
| Three sites, `line` | 862 | 774 | **8,486** | |
| A country | | 665 | **16,068, and then 18,715** | |
| The limit | 41 | about 50 | 20 | 22 |

## The machines

| Machines: the median, the 90th percentile and the last | Our share of their cores, % | Taken by the hypervisor, % | Packets sent a second |
|---|---|---|---|
| Three sites, `junctions`: 63 with one core | 29, 42, 49 | 6, 23, 52 | 1,770, 2,200, 2,610 |
| A country: 242 with one core | 27, 39, 62 | 7, 40, 59 | 1,090, 1,960, 3,340 |
| Its 45 with eight cores | 10, 14, 20 | 16, 53, 64 | 8,600, 10,700, 14,300 |

At three sites, the network's tunnel and the kernel about double our share. Bare probes on those machines measured what each load does to them.

| Load on each machine | Busy, % | Datagram delay: p99, p99.9, longest, ms | Timer stalls over 20 ms a minute, on all 63 |
|---|---|---|---|
| None | 6 | 5, 26, 174 | 24 |
| A lean runtime's | 21 | 10, 54, 158 | 67 |
| 30 real-time timers of 200 us, and nothing else | 41 | 56, 183, 443 | 156 |
| `f04df5c6` | 60 | 40, 126, 274 | 434 |

## What follows

The machines are not full. They wait for whichever of them is late just then, so the first thing to change is how they wait: wider windows, and leads that leave a late host.
But our own load makes them late, so the second thing is a cheaper tick.
