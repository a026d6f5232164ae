# K127: links flooded a declared network

Found by model-run outside testing of 0.5.0.

- **How it showed:** 300 constant booleans on hosts with `mbit_s = 5` took over 20 Mbit/s. The links fell, and the output's area ran at 21 Hz. `plan` had called the network ample.
- **Cause:** Each link sent 28 ticks, each with its own times and value, at every tick. No plan counted that.
- **Fix:** A cell has the times once for all links that share them, and each run of one value once. `plan` adds the links' bytes to the media's, and refuses a host that cannot carry both.
- **Rejected:** To pace links as the media are paced. A late link falls, so pacing could only choose which links fall. To send only unacknowledged ticks would save more, but needs state for each asker that a lost request would make wrong.
- **Limits:** The plan takes a number to change at every tick, any other value twice a second, and the other area to have standbys if this one has. It does not count the linker's processor time, nor values that are passed on in a cut.
- **Tests:** `links_that_a_declared_network_cannot_carry_are_refused`, `each_cell_gives_its_links_back_by_itself` and `the_sizes_that_plans_count_on_hold`.
