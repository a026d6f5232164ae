# K90: a change of the reader's area joins links that `plan` refuses

Found by model-run outside testing of 0.5.0.

- **How it showed.** `change --area` moved the readers of two links onto one controller. No wire joined the two outputs, so after a reboot of 2 s one link stayed down.
- **Cause.** Only the outputs' area checks a trunk, and a change plans one area.
- **Fix.** A change that brings such links together also plans their outputs' area from the same files, and checks its trunks. That area need not be up.
- **Test.** `so_must_links_that_a_change_of_their_readers_area_brings_to_one_controller`, in `crates/lockstep/tests/field/links/refusals.rs`.
- **Cost, and what is left.** Such a change takes one more plan for each of those areas. It goes by the files, so it believes a wire that they have and that the other area has yet to get.
