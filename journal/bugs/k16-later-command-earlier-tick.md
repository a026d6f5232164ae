# After a restore or an uneven change, a later command could get an earlier tick

Found by reading, in [an earlier account](n-lagging-input-takes-no-command.md).

- **Cause.** The new plan did not know which earlier values were commands, and kept the order only among inputs that began at one tick.
- **Fix.** Where a controller's inputs begin at different ticks, the handover looks up the last command of each input that is ahead, in the volumes of the earlier plans. Its tick goes into the controller's start, which makes plan files format 8.
  If a volume cannot be read, the input's last tick is taken for a command's.
- **Options.** Taking every earlier tick for a command's needs no lookup. But an input that is an hour behind would then take no command for an hour after each change.
- **A gap in that fix.** An input was looked up by its name, and under its new controller, so its commands were not found if the change renamed it, dropped it or moved it away.
  We had thought that a chapter does not say which controller had an input, but the past keeps each plan's placement. Each command now counts for the controller that had its input then, by name, and for the one that has it now.
  Release 0.4.0 stored no placements, so its plans' commands count by the input's name alone once a later plan has ended too.
  `a_command_gets_a_later_tick_than_the_last_one_to_an_input_that_has_left_its_controller` and the next test show that.

Test: `a_command_gets_a_later_tick_than_the_last_one_before_a_restore_whose_regions_are_apart`.

Model-run outside testing found a fault of that fix: a command that `--keep` had dropped passed for unreadable, so after a restore a lagging input refused commands for as long as it lagged.
The search now reads no volume that ends before the lagging input's tick, which also bounds it. `each_command_of_a_long_chain_is_found_and_a_lost_one_is_never_taken_for_absent` tests that.
