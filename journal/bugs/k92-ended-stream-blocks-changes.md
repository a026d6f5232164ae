# K92: an ended stream blocks every change

Found by model-run outside testing of 0.5.0.

- **How it showed.** Each attempt blamed a host that had been restarted, until a station had passed the tick at which the stream had ended.
- **Cause.** The stream went into the last group, whose tick was below its end. That passed for an overrun.
- **Fix.** Its region rests at its own tick, as in [K75](k75-proved-counter-jumps.md).
- **Test.** `a_stream_that_has_ended_ahead_of_all_others_is_mended_at_its_own_tick`, in `crates/lockstep/tests/service/far_apart.rs`.
