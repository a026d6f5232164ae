# A trunk with a long round trip

`an_output_may_be_as_far_ahead_of_its_trunk_as_a_round_trip_to_another_output_needs` planned 31 hops under the default age limit, and checked the slack of the hold.
That set-up was itself wrong: [its link falls with no fault](../bugs/r-trunk-hides-a-lamps-age.md). The test now demands that refusal first, and then makes the same check under a limit of 1,500 ms.

The outside scripts `trunk_throttles_a_round_trip` and `trunk_throttles_a_late_sensor` are refused for the same reason, unless they are given a higher limit.
