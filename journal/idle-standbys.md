# Idle standbys

## Problem

A standby's trigger took 65 to 75 us, and a bare timer takes about 30 of that on a busy machine. In calm running a standby reads 1.6 cells a trigger, all from its drivers, and writes only its health.
Yet at each trigger both channels sampled the log, worked out the leader's era several times, and encoded and sealed three requests that had not changed. They also fetched a leader's tables and stack.

## Options

| Option | Gain | Price | Kept |
|---|---|---|---|
| Take every second trigger | 48% in an earlier trial | The gap at a death rose from 120 to 141 ms, and the reaction when a train leaves from 32 to 42. | no; only a strained host may rest |
| Run the channels only if a scan differs in more than its times | about 25 us, by our estimate | Every count of triggers and every lease would need a rule for the triggers that were left out. | not built |
| Keep the last request and the era in the writer | about 7 us, by our estimate | It is state in the log's model check, whose ports expect each cell at each trigger. | not built |
| **Leave out the log's half of the trigger while the recorders have no news** | 18% | one flag | yes |

The controller is idle once a whole trigger has had no news, no suspected recorder and no reason to probe. Scans, pulses, leases, counts and health are still handled at every trigger, so no deadline needed a timer.

## Result

`scripts/bench-trigger junctions 20`, on programs with only a controller in them, in one run on three busy cores. Instructions are from a replay under `callgrind`, for both channels together.

| | Standby, us | Instructions | Lines of code touched | Leader, us | Instructions |
|---|---|---|---|---|---|
| Before | 64.6 | 23,200 | 1,320 | 136.7 | 161,200 |
| After | 52.9 | 12,900 | 790 | 141.9 | 161,600 |

The leader's 4% is about what two runs of one build differ by. It may also be real, since a leader's state now lies behind a pointer, so that a standby need not fetch its place.

It writes the same cells as before, byte for byte: `scripts/record-cells` gave equal digests for 96 seeds and for 2,398 clusters of the simulator's tests.

## What is left of a standby's trigger

**The aim of 25 us is under the floor on this machine.** In a profile of the earlier build, the kernel and the return from it took 23 to 28 us, and the hash of a 48th of the channels' machine code 5 to 7.
The rest is scans, pulses, the role, the checks of the program and of the cells, and health.

The hashed sections have 1.8 MB. About 0.5 MB of that is code that only loads a controller, or that only feeders, linkers and the wiring run. Leaving it out would save each role about 2 us.

Two deployments from a failed comparison may have been running on the same cores during these timings. Both sides would have had that load.
