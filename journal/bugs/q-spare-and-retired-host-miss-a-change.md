# A spare, or a retired host, never heard of a change that had retired all hosts that it knew

Found by model-run outside testing.

- **How it showed.** The spare ran on under the old plan, and `repair` had no spare. The retired host did not exit.
- **Cause.** Such a host has no neighbour in the new plan, so nobody greeted it. It asked only the hosts of its own plan.
- **Fix.** A change gives the first zone's recorder hosts a list of the hosts that it retires or leaves with no neighbour. Each asks those for their plan every 3 s, and greets any that is behind. It does so only while its own recorder serves, so a host from a change that was undone tells nobody.
- **Test.** `a_spare_and_a_retired_host_hear_of_a_change_that_has_retired_all_whom_they_know`.
- **Cost.** A retired address is asked until the next change. A retired host that stays off through that next change too is told only by a neighbour that remains.
