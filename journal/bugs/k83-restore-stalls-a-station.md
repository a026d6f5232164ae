# K83: a restore on another placement stalls a station

Found by model-run outside testing of 0.5.0.

- **How it showed.** Two stations' sensors were restored onto one controller. The station that was ahead stood at Red for its whole lead.
- **Cause.** A restore begins each region at its own tick, and knew no [ties](../what-shares-a-tick.md).
- **Fix.** A restore, `bundle --from`, a resume with new declarations and a change round a stalled stream refuse a new tie between columns that are over 3 s apart, and name the remedy.
- **Test.** `a_new_flag_and_a_new_sensor_begin_at_their_scans_tick_and_no_restore_ties_what_is_apart`, in `crates/lockstep/tests/service/far_apart.rs`. Beside it is `a_resume_makes_no_flag_of_an_input_that_is_far_behind`, for a case that we found by reading.
- **Cost, and what is left.** Such a placement takes a restore and then a change, even if the two stations would have had a driver each.
