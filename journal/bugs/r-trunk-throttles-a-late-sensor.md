# A trunk's hold slowed a model whose sensor is latched late

Found by model-run outside testing. It was a regression from the hold that keeps a trunk's outputs together.

- **How it showed.** Copies of two inputs were linked to one controller. One input also went round 24 controllers, and its answer was joined with the other. All streams ran at 36 Hz with no fault.
- **Cause.** The hold's slack came from the earliest schedule, in which every sensor is latched at once. The windows keep the second sensor back by 24 ticks, so the hold closed a cycle of 25 hops with 10 rows.
- **Fix.** A linked output's lateness also counts how much more than its neighbours the windows' schedule keeps it back. That schedule has no common zero between regions, so only outputs of one region are compared. The same figure goes into [the link's age](r-trunk-hides-a-lamps-age.md).
- **Test.** `so_may_an_output_whose_trunk_has_a_copy_of_a_sensor_that_is_latched_late`.
