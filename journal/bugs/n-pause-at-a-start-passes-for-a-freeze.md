# New: a pause at an instance's start passes for a freeze of its machine

Found by the simulator, in 1 of 400 seeds of `seeds 8810000 400 --networks --standby --changes`. It has [since been fixed](k73-end-of-a-delay-passes-for-a-freeze.md), and erred on the safe side.

- **How it shows.** An input takes its safe value although no driver has failed.
- **Cause.** An instance takes the recorders' clocks from their answers to its start, and trusts those not to have waited in their cells. If it is paused just then, the next samples are ahead by the length of the pause: 2.1 and 3.7 s in the trace.
  It concludes that its machine has stood still with its clock, so its driver counts a lapse. If no other driver vouches, the watch breaks.
- **Why it stayed open.** A fix must tell that pause from a true freeze at the same moment, which that trust is there to catch. A mistake would understate ages, where this bug only invents a train.

`an_instance_that_is_paused_as_it_starts_breaks_no_watch` now passes.
