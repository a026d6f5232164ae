# D5: with one recorder down, every change failed and stopped the streams for 4.7 s

Known in part (K26), and shown by model-run outside testing of 0.4.0. `change` chose a host to decide, and the host always asked its first recorder. A refused connection came
back as an unknown outcome, so no other was tried, and the hold had to lapse.

`change` now names the recorder, and chooses one that answers before it holds anything. A proposal that was never sent counts as not decided, so the next recorder is tried.

Cost: a paused recorder makes a change take 4 s longer, while the streams run. If the decider dies after it has got the proposal, the outcome is still unknown until the hold lapses.

Test: `a_change_is_decided_whichever_recorder_is_down_or_paused`, in `crates/lockstep/tests/service/interruptions.rs`.
