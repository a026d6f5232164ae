# The deep search of linked zones fails

It is open. Its seed, its cause and its rank are not known.

- **How it showed.** quorum's ignored `tests::linked::the_same_holds_for_many_more_seeds` failed in its only complete run since `18f93c1f`, where it passed. Its message was not kept.
- **Suspects.** The audit now refuses where only a date separates two histories, which made the simulator's seed 76 fail too. Rule 28 is also new. Nobody has ruled out a lost tick.
- **Test.** The search is unchanged. `.ci/run` lists it as expected to fail, and so skips it. Take it off that list with the fix.
