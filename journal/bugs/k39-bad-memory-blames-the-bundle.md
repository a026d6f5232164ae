# K39: with bad memory, an allowed command was refused with a false cause

Found by model-run outside testing of 0.5.0.

- **How it showed.** Trials with flipped bits sometimes gave 403. They did not record which bit it was.
- **Cause.** By reading, two things that a feeder keeps for its whole life decide a refusal, and neither was checked: the authority's certificate, and the inputs' names.
- **Fix.** A server checks its keys against a checksum, and looks a second time, before it refuses a caller. A feeder decides by two copies of the names. Either answers 503 if they differ, and the feeder ends as for any damaged table. A flipped bit in the code, or in one request's own copy of its rights, can still give a false refusal.
- **Test.** `a_feeder_whose_keys_bad_memory_has_changed_blames_no_bundle`. No test damages a name.
