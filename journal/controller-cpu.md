# What a controller process costs

## Problem

A controller is the same 14 MB binary as everything else, started 640 times. It may take 1 MiB (PSS),
and shares a budget of 100 us a tick with media and recorders. All figures are from a loaded 32-core
virtual machine.

## Where the time goes

A C program that only sleeps to the same deadlines took 27 us a trigger. An ordinary controller took
58. Its loop makes one system call a trigger (`strace`, 99 triggers) and no call of the allocator
(breakpoints, 300 triggers), and it reaches its first sleep after 2.2 ms of CPU. The profile is flat:
outside the sleep, no function has over 6%. That points at caches, which are cold after 20 ms, more
than at instructions.

The fear was that the big binary would break the memory limit. It does not: an ordinary controller
has about 650 KiB, though half of that is relocated tables that it never reads. Controllers of a
200-strong all-to-all group have 1.2 to 1.7 MiB.

## Build options

A line of 128 controllers, the builds running side by side, median of three runs:

| Build | Controller, us a tick | PSS, KiB | Cost |
|---|---|---|---|
| default | 58.1 | 654 | |
| fat LTO, one codegen unit | 54.5 | 500 | a clean build took 4 minutes, against 2 with thin LTO |
| `-C relocation-model=static` | 53.9 | 352 | no address randomisation of the executable |

In another batch, thin LTO gave 57.5 us against the default's 58.3. The default stayed. Recorders
and media face the network from the same binary, which is a poor place to give up randomisation, and
a new user waits for the build. Each of the two would save 4 us; they were not tried together.
Thin LTO came in later, with the work on [cache misses](cache-misses.md). Later still, controllers
alone [gave up randomisation](cost-of-a-trigger.md).

## Too few cores

The guess was that a short machine would just run slower. Instead it stops. Timers fire whether or
not there is work, 640 of them nearly fill two cores, and the scheduler gives a medium or a recorder
the same share as any one controller. Nothing is carried, so nothing fires.

A line of 640 under `taskset`, one run each, the rate about 10 s after the start:

| Cores | Controllers at nice 0 | nice 5 | nice 10 | nice 19 |
|---|---|---|---|---|
| 2 | 0 to 1 Hz | 0 Hz | 20.0 Hz, after a slow start | 18.8 Hz |
| 4 | 49.9 Hz | | | 49.4 Hz |
| 6 | 49.8 Hz | | | 50.0 Hz |

When controllers yield, they are the ones to miss triggers, and a missed trigger is dropped, so the
load falls to what fits. Yielding all the time would hand the cores to any other busy program, so it
is worth doing only past about 160 controllers to a core.
