# N: a Modbus device that refused one value kept its Green for good

Found by model-run outside testing during the fixes.

A head refused Yellow and kept Green. Or its neighbour in the request had a value that the device refused, and the head's Red was refused with it. The gateway repeated the same
request for ever, and moved the lamp's deadline on with each new value, although none had been acknowledged.

The fix is part of [W5's](w5-green-outlasts-its-limit.md). A head's deadline moves only with an acknowledgement, and near it the head gets its safe value. After a request has
failed, the safe values in it are first written without their neighbours. So a refused value costs its neighbours their aspect, and a second request in each cycle.

The test is `a_value_that_is_refused_leaves_neither_the_last_one_nor_its_neighbours_lit` in `crates/lockstep/tests/field/modbus/units.rs`.
