# K19: Units that die together invent a train on a sound unit

Found by CI. [The earlier entry](n-slow-answer-lengthens-waits.md) has how it showed, and the attempt with shorter waits, which kept a Green lit.

## Not fixed

We made no new attempt, for this reason. A serial line carries one request at a time, and a dead unit holds it for a time-out. Until a unit is asked, nothing tells it from a sound one. So for any order of
asking, the units that are asked first may be the dead ones, and the sound one waits a time-out for each. With 15 dead units and 30 ms that is 450 ms, which no lease covers. To go on without a substitute would
claim a watch that nobody kept. Refusing all maps on which it can happen would refuse a gateway with four units that time out in 30 ms.

## Test

`units_that_die_together_cost_a_sound_unit_no_lease` in `crates/host/modbus/tests/simulation` is expected to fail.
