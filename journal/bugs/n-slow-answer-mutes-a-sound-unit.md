# New: after one slow answer, a sound Modbus unit was not asked, and its Green stayed on

Found by model-run outside testing of the fix for [a dead unit on a serial line](n-dead-unit-fills-a-serial-line.md), which caused it. No release has it.

The device's other unit was dead, or its lamp was the other host's. One answer took 100 ms, and the Green went off 2,008 ms after the train, with `answer_ms` 1000 and a limit of 1400.

## Cause

Two waits of 30 ms made the unit a suspect with a backlog of two time-outs, and the margin has one. Any answer would have cleared that, but the socket was read only during a request, and there was none.

## Fix

While there is a suspect, each cycle takes the late answers that have come. The same case now takes up to 114 ms.
For answers that never come, a suspect whose own lit lamp has time left is asked with a backlog of one time-out, if the others' lamps can wait.

Further outside testing showed that three lost requests then still left it on for 4 s. So a suspect is not held back at all while no other unit is being asked, as before there were suspects. That case now takes 97 ms.

## Cost

A dead unit with a lit lamp may take a serial line without a break until that lamp's time is up. One that is all that its gateway asks fills the line again, ahead of another gateway's lamps.

## Test

`a_unit_that_misses_a_few_requests_beside_a_dead_one_still_gets_its_red_in_time` in `crates/lockstep/tests/field/modbus/recovery.rs`.
