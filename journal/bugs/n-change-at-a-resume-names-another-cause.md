# New: a `change` that began during a resume named the wrong cause

Found by running the tests on a busy machine: "the streams went past tick 188". Nothing was changed.

A run takes its directory before it writes its settings. A `change` in between read the last start's `--ticks`, took the run for ended, and told the controllers to end with no notice.
It is right to refuse, since its plan has the old options. But it said so only if the streams happened to stop in time. It now says so in place of any error that it would otherwise have tried again after.

The tests' `start` had taken the stopped run's counts for the resumed run's, and so did not wait. It now waits until the run is up.

Test: `a_change_that_has_read_the_last_starts_options_says_so`, in `lockstep/tests/service/interruptions.rs`.
