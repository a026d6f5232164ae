# The end of a delay, or a pause at a start, passed for a freeze

Model-run outside testing found the first, and the simulator [the second](n-pause-at-a-start-passes-for-a-freeze.md), which is K7. Each invented a train on every input.

- **Cause.** If all samples of a recorder's clock have been late, the first prompt one gains as a freeze would. The samples gave only a lower bound of that clock's lead.
- **Fix.** A leader now times one entry after another to each recorder's receipt, and its start to each answer. That bounds the delay in the lead, and only a leap beyond the bound breaks a watch or drops a link's value.
  Any leap still makes the rows' ages unknown, so no age is lower than before.
- **Options.** A vote among the recorders would have to know which of them share the frozen machine, and fails when the controller's own line is the slow one.
- **Cost.** A freeze that is shorter than every recorder's round trip breaks no watch. An instance that has only stood by makes no round trips, so the end of a delay may still make its driver lapse.
  That driver is aligned again within a few ticks, and nothing is latched for it while the leader's driver vouches.

Tests: `watches/leaps.rs` of the simulator.
