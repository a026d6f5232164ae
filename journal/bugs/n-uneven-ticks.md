# Ticks came less evenly after the gate

Fixed, rank 3. No value was wrong, and the rate was unchanged.

Before [the gate](../gate.md), every stage that neighbours read waited a trigger for its inputs' commit, and that wait absorbed some of the timers' jitter. With the gate, a stage missed its trigger more often,
then made two ticks at once, and such a gap grew as it passed from hop to hop. In 7 of 32 simulated seeds of `line`, a calm second had a gap of over 70 ms, against 1 before.

A stage that keeps missing triggers now [stays a tick later](../even-ticks.md). These tests of the simulator fail without that rule:

- `in_calm_running_under_two_ticks_in_a_hundred_come_a_trigger_late`
- `a_host_leaves_no_gap_over_200_ms_as_it_dies_70_as_it_starts_or_150_as_it_is_switched_back_to`
- `a_short_stall_of_many_controllers_opens_no_longer_gap_anywhere`
