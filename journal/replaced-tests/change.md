# Tests of changes

| Test | What changed |
|---|---|
| `changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms` | Looser. A marked tick within 5 ticks after a real train no longer counts as a substitute. All 21 marks of a trial were such ticks, and they came between changes too. |
| The benchmark's count of substitutes | Looser. Its allowance for late trains now covers every input that has really read its safe value, and not only track circuits. |
| `a_home_that_gets_the_lead_with_a_new_log_repeats_no_train_of_the_old_one` | A home that is dead at Stage no longer gets the lead. The 12 old seeds stay, and in 12 more the home dies after Stage. |

[A second reading](before-0.5.md) has a verdict on each row of the last table.

| Test | How it changed |
|---|---|
| `changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms` | Smaller by default: 20 changes of 32 controllers, where it had 100 of 640. `CONTROLLERS` and `CHANGES` give the old size. Its limits are the same, and it is still ignored. |
