# New, and no fault of the product: a host from an undone change seemed to wait for good

Found by a test of [D3's fix](d3-data-from-an-undone-change.md), which failed once on a loaded machine. The host started while its zone's two other hosts were paused. Once they should have gone on, it said for 60 s that
its recorders waited to hear from both.

## Cause

The two were dead. The test had been started in the background, and the shell that started it ended while they were paused. They then died of a SIGHUP, in silence.

Load was a wrong guess, and so was a dispute that never overrules. Over 400 runs on a busy machine failed once in this way, and in that run the shell had ended in those four seconds. The sign was that neither
peer's recorder had written the host off. Ending the shell at that moment on purpose gave the same at the first try, with both peers' exit status showing the signal.

The test, `a_host_that_an_undone_change_had_retired_outlives_one_from_that_change`, is no longer marked, and now says if a paused host has been ended.

## Another test that failed under load

`so_is_one_that_comes_back_with_inputs_which_were_never_committed`, in `cluster/histories.rs`, gave each step a second. Its sensor has room for only a few ticks. If the `set` or the sensor's restart took longer,
those ticks were filled with old readings, and the train was never latched. With four copies on one core of a busy machine, it failed in 8 of the first 12 runs. It now waits for those events too, and passed 32 of 32 there.
