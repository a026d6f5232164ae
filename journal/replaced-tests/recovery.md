# Two old tests that were wrong

## Pauses of 22 ms

`an_instance_that_is_cut_off_is_not_elected_for_being_punctual` paused a leader for 22 ms at any phase of its timer, and demanded that it keep the lead. Triggers are 20 ms apart and jitter, so such a pause can take two, and the
leader is then rightly replaced for its silence. `a_pause_as_short_ends_a_lead_only_if_it_takes_two_triggers` tries 20 phases: three take two triggers and end the lead, and the 17 others do neither.
So the old pauses are back, each begun 8 ms after a trigger, and the test checks that each has taken exactly one.

## The harm without `PeersFirst`

The simulator was to show `UndecidedPlan` without that rule, and finds it in none of 3,000 seeds. In `half_undone_change` the hosts follow the plan while it is still decided, and the history is put back only once they are off.
So no switch is to an undecided plan. The harm is that they have left their stores, and the railway never goes on, which is `Unsettled`.
