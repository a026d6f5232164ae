# A salvage gave up a minute of sound plans after a lost volume

Found by model-run outside testing. It looked for a state once in each minute of ticks, and took the latest before each look. So of plans that began at ticks 114, 211 and 307 it took the last. It now looks at each plan's first tick too.

Test: `a_salvage_begins_at_the_first_of_several_plans_after_a_lost_volume`.
