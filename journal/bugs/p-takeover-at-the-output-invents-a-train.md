# A takeover at a link's output invented a train

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed:** About one `switch` in 200 latched a substitute at the link, and 20 of 128 deaths of the host did.
- **Cause:** A new leader showed again only the ticks that it replayed. A tick that the old leader had logged and put behind a snapshot, but not yet sent, was never sent. Both of the reader's linkers counted a lapse.
- **Fix:** A snapshot has the last 8 values of each linked output, and the new leader shows those that its replay does not.
- **Rejected:** All 28 ticks that a link bridges. Plans do not count these bytes, and a hundred reals would add 28 kB to each snapshot. So a linker that is held up for over 160 ms just before its leader dies can still cost one substitute.
- **Cost:** 10 to 80 bytes for each linked output in each snapshot. It is part of store format 7.
- **Test:** `a_link_rides_through_the_death_of_a_leader_whose_last_ticks_are_in_a_snapshot_and_were_never_sent`.
