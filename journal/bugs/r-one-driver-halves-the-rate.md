# Open: two inputs of one driver slow a model that has no cycle

Found by model-run outside testing. 0.5.0 has it too.

- **How it shows.** One input passes three other controllers in the same tick, and then meets a second input of its own controller. With one driver for both, the streams run at 26 to 30 Hz, where `plan` says 50.
  Two links from one controller do the same. With a driver each, the rate is 49.9 Hz.
- **Cause.** The plan latches the second input late, with a window of two rows. A scan is latched whole, so that window holds the first input back too, which closes a cycle that the plan does not know.
  `scanned_together` gives two sensors one offset only if other controllers read both.
- **Why it is open.** No fix was built. The planner knows neither the field inputs nor their drivers. To give all of a controller's sensors one offset, or to let the engine pass the narrow window, would latch the second input as early as the first.
  Its lamps would then react later by the whole detour, also where it has a driver of its own, and that may be an emergency stop.
- **Test.** `so_do_they_with_one_driver`, in `sim/tests/simulation/ties.rs`, is expected to fail. The test before it shows the remedy.
