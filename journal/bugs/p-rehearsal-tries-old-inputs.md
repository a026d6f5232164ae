# A rehearsal tried the old inputs of the region that is ahead

Found by reading, while [K77](k77-change-checks-a-past-state.md) was fixed.

- **How it showed.** With one station 400 ticks behind, `--rehearse 1s` listed no difference for the other station, although the new model differed at each of its last 50 ticks. After a change at two ticks it tried nothing, and exited 0.
- **Cause.** It counted back from the least tick of all streams.
- **Fix.** Each region has its own stretch of ticks (`service/src/rehearsal/stretches.rs`). Both models begin in a state that has each region at its own first tick, which is the state of a dry run's forecast. All regions then take their first tick together, their second, and so on. Differences and breaches are given with their region's tick.
- **Regions that the change joins.** Their common ticks would again be old inputs, and each at its own tick would break a property such as `age_east = age_west`. So the part behind is run on with its inputs held, and then has its own last inputs. A note says so.
- **Rejected.** One pass for each group of regions takes as many times as long as there are groups. One pass over all ticks, with each memory confined to its own, cannot shift a joined part's inputs.
- **Cost.** The state is worked out a second time if the proof or a row joins regions. A rehearsal that reaches back to tick 0 in only some regions begins at tick 1 in those.
- **Test.** `a_rehearsal_tries_the_last_inputs_of_each_station` in `lockstep/tests/service/far_apart.rs`.
