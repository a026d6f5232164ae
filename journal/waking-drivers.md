# Waking a driver at each proof

## The problem

`lockstep field` costs about 80 us a controller-tick, and the aim is 30. It looks at all its ports a thousand times a second. On a quiet machine, `junctions` with 90 controllers on three hosts gave 78 us, and `perf` showed:

| Part | Share of the driver's samples |
|---|---|
| The kernel, mostly its wake-ups | 27% |
| Asking every port whether any cell has changed | 10% |
| Sampling ports and following lamps, in both channels | about 35% |
| Writing scan cells | about 4% |

By the code, a leader's port is sampled at its trigger, at its proof and for its pulse, though only the proof makes a value usable. One lamp in a handover makes every look sample all ports.

## What was built

Commits `a329e556` and `e3d816f3` have it.

- The medium raises a count for each port with a new proof, in one shared file, and then writes a byte to a fifo. Each driver waits for that fifo with an edge-triggered `epoll` and never reads it, so one write wakes them all.
- Each port has its own deadline: the end of a value or a lead, or else 40 ms. `Lookout` is gone.
- A pulse is worked out only when its lamps change, and a lamp is reported once in an epoch.

We rejected a futex on paper, since a driver must wait for its scans too, and would need a second thread. `inotify` allows a user only 128 instances.

## What it gains

**At three sites a driver takes 51 us a controller-tick, where the release takes 72**, in [three runs of each in turn](fewer-visits-at-three-sites.md#three-sites). Those builds differ in much else, and the medium's share of the work was not measured alone.
A third of what remains is the kernel's, mostly for wake-ups, and no routine of ours has over 5%.

The first runs were on three cores of a machine with a load average of over 100, where no variant held 45 Hz. So they show a direction at most. Each has the driver's us a controller-tick, and then its share of the controller's cost in the same run. Every value was right.

| Variant | 90 controllers | 45 | 45 again | The medium's us, in the last two |
|---|---|---|---|---|
| Before | 155, 0.69 | 130, 0.52 | 186, 0.62 | 148, 198 |
| Counts and deadlines, with a look each millisecond | 82, 0.35 | 131, 0.50 | 149, 0.47 | 197, 202 |
| And woken by the medium | 137, 0.60 | 104, 0.34 | 130, 0.41 | 234, 229 |

That suggests about a third less, which would be 50 us and not 30. The medium may pay some of it back, and the woken variant had the lower rate beside "before" in all three. "Before" is also an earlier commit in other parts.

## A trap

A lamp counts a lead as having lapsed if it is sampled after the lead's last known end, even if the role cell has renewed it since. So a port's deadline must come before that end.
