# Tests changed with the reserve, and with takeovers that make up their ticks

| Test | What differs |
|---|---|
| `cores_get_levellers_only_where_all_sensors_can_latch_together` | It went with the levellers. `windows_stay_narrow_where_a_reserve_would_fill_or_gain_nothing` tests the choice that replaces theirs. `the_sensors_of_a_line_at_three_sites_come_level_after_some_have_started_late` tests their effect, and is unchanged. |
| `the_first_value_that_a_new_leader_saves_lights_the_lamp_however_long_the_time_out_is` | A new leader now makes up to four ticks at its first trigger, and the lamp shows the last of those. The lamp must light with a tick of that trigger, as before. |
| `the_readings_that_wait_in_a_log_keep_their_ages_through_a_takeover` | It allowed three ticks without an age, which stood for three triggers. It now allows the ticks of three triggers, which are six at most. |
| `at_three_sites_values_are_fresh_at_the_full_rate_and_about_as_old_as_planned` | The plan states the greatest age, and the test now compares the greatest with it, where it compared the p99. The limits of 0.8 and 1.2 are the same, so the upper one is stricter and the lower one looser. `line` had become too fresh to pass: its p99 is 166 ms and its greatest 176, for a planned 209. The limits on the p99 itself are unchanged. |
