# Replaced tests: lamps, ages and drivers

| Old | New | What differs |
|---|---|---|
| `a_lamp_on_the_machine_itself_drops_its_value_from_before_the_freeze` | `a_lamp_on_a_thawed_machine_keeps_no_earlier_reading_for_longer_than_the_limit` | The old claim is impossible. The lamp is dark within the limit after the thaw, and is lit again by fresh readings. |
| `nor_does_one_at_the_very_start` | `a_freeze_at_the_very_start_makes_no_age_too_low` | The name, and it is no longer ignored. |
| `nor_does_a_short_one_in_a_long_stall` | `a_short_freeze_in_a_long_stall_makes_no_age_too_low` | The same. |
| `or_of_over_255` | `a_driver_is_missed_beside_one_of_over_255_lamps` | The same. |
| `a_freeze_that_is_too_short_for_that_is_added_to_its_age` | `a_short_freeze_is_added_to_the_age_of_a_value_however_long_that_is_held` | It also holds the value for 10 s. |
| `a_green_is_not_left_to_a_program_that_only_reads_its_pipe` | `a_green_is_not_left_to_a_program_of_other_lamps`, `a_green_is_not_left_to_a_program_that_only_listens` and `a_program_beside_one_instance_must_say_whether_it_drives_lamps` | A program with no option is refused. `switch` refuses to go to a mere listener, so the leader is killed instead. |

Programs that ran with no option beside one instance now have `--lamps`, in `field/{lacks,standby}.rs`, `field/modbus/handovers.rs` and `service/retiring.rs`. Where a test needs a lamp not to be handed over, the names differ.
No assertion has changed.

## Independent check

Model-labelled. Each old scenario is kept, and the first row's old claim is indeed impossible. `each_host_has_its_driver_and_only_the_leaders_gets_values` is back at the default age limit, as at `09e9a1b`. We also asked again for the safe value in the
parting line itself, and 1 of 8 runs then hung on a loaded machine, probably because the lamp had fallen already. So it still asks only that the last value before the parting is the safe one.

`a_bad_bit_in_a_kept_reading_is_never_latched_and_leaves_the_lamp_safe` failed 3 of 12 runs because only one flip was noticed, never for a wrong value. It flips the n-th copy of a word in the n-th driver, and we take it that dead copies
shift that order. It now sweeps up to six times, until one sweep has hit two live copies, and judges every flip of every sweep. A second model has since [checked that change](../restored-tests.md#trains-and-commands).
