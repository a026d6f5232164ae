# Links and repair

| Test | Now | What differs |
|---|---|---|
| monitor's `the_waits_that_a_deposed_leader_left_behind_raise_nothing` | The same name | It required no alarm. A dead instance is now the alarm `redundancy_lost`, so it requires exactly that alarm and no other. |
