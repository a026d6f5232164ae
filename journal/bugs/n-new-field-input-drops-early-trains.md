# New: `change --field` dropped the trains in scans that it had accepted

Found by model-run outside testing. Drivers named an input before a `change` gave it to them. Of 16 trains between the staging and the switch, only the last two were latched.

The verdict on an input that no driver had watched was "clear for no time", which says that a train has just been logged. It is now "clear for ever". So a train from that span also shows at the first tick of an input that the change adds.

`a_train_counts_from_the_staging_of_a_change_that_gives_its_input_to_a_driver`, in `crates/lockstep/tests/field/moves.rs`, failed before.
