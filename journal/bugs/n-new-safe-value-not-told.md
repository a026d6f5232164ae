# New: `lockstep field` left a lamp at its old safe value

Found by model-run outside testing. 0.4.0 has it too.

A stalled stream's lamp was at its safe value, Dark. The run was resumed with Red as the safe value, and the driver printed nothing until the stream had been live and fallen again.

`field` and `poll` told of a safe value when the stream ceased to be live, and remembered only that they had. They now remember the value. The gateway, which repeats its writes, did not have the fault.

Test: `a_lamp_that_is_at_its_safe_value_is_told_of_a_new_one`, in `crates/lockstep/tests/field/change.rs`.
