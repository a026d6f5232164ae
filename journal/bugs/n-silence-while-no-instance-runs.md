# New: a driver's silence left no trace while its controller did not run

Found twice by model-run outside testing. 0.4.0 has it too.

## How it showed

A run was stopped with its gateway left running, as the guide advises. The device was unreachable for 3 s, and a train passed. After the resume no tick was occupied. The same
happened while the controller was paused or down.

## Cause

Only a running instance counted a driver's silence. We had [deleted the driver's own reports](../failed-drivers.md), since it could not tell its failure from its machine's stall, and a stall must invent no train.

## Fix

A driver raises a gap for a silence in which its machine is known to have run, or in which nothing can show that it stalled.

- A thread counts the time for which the driver's process runs. That covers a dead device, an empty pipe and a blocked program alike.
- A paused process counts nothing. So an instance shows a beat, and a long pause is a gap if the beat had ended before it began.

| Also thought of | Why not |
|---|---|
| Any long time between two scans is a gap | Each stall of a machine would put a train on all of its tracks. |
| The driver counts its own calls | A program that is blocked in a read makes none. |
| The host's supervisor is the witness | There is none while the run is stopped. |

## What is left

A driver that is paused within 400 ms of its controller's pause or death is taken for a machine that stalls. A train in that time is not seen.

## Cost

A thread in each driver's process that wakes 50 times a second, and one more cell, written ten times a second. A machine that stalls for over 500 ms while its controller is stopped or starting
latches the safe value once.

## Tests

`a_silence_is_a_break_also_while_no_instance_runs` in `crates/testing/sim/tests/watches`, and `a_silence_while_the_run_is_stopped_is_held_for_its_resume` in `crates/lockstep/tests/field/watches.rs`.

## Since then

[Counting trains](../counted-trains.md) closed the rest. Any silence of over 500 ms is a lapse. No test of it is expected to fail any more.
