# New: a Green that was printed after a takeover stayed on for good

Found by model-run outside testing, after [W3](w3-green-stranded-at-a-handover.md) was fixed. 0.4.0 has it too.

The leader's host was paused for three quarters of the age limit, while the stream stalled upstream. The standby took over, had no value, and its `lockstep field` printed Red. The old host woke. Its driver
printed the last Greens, which were still young, and then the line that leaves the lamp to the other host and cancels its time-out.

A handover counts on the leader writing again and again. The gateway does, but `field` and `poll` told of a safe value once. They now repeat it every 100 ms, until the age limit has passed since their instance began to lead.
No value of the old leader is young after that.

We first meant the old driver to take no value while it is not known to lead. That mends this run, but the same Green can wait in the pipe of a program that is paused. Having the old driver always write the
safe value would blink every lamp at each `switch`.

Outside testing of the fix found that it missed a takeover after a `change`, whose epochs count afresh. The last epoch is now forgotten at each start.

## Cost

A few more lines for each stream that is not live, after a start with standbys or a takeover. Such a Green may be on for up to 100 ms, which can end past its limit.

Test: `a_new_leader_says_safe_again_once_the_old_ones_last_green_is_too_old`, in `crates/lockstep/tests/field/standby.rs`.
