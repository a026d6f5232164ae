# New: an old gateway put a lamp out again after the new one had lit it

The project's own `no_train_is_missed_or_invented_and_two_gateways_never_fight` found it in [the one rule for doubted writes](n-lost-writes-that-are-not-doubted.md), and failed in 3 of 5 runs.

Each new epoch doubts the other gateway's writes. A gateway that lost the lead within that doubt, and did not hear of the handover, wrote the safe value once, and again at the doubt's end.

## A first fix, which left a Green on

The second write was owed only for a write of its own, or if it ended, or had no partner. We wrongly thought that the case which this gave up took a killed gateway. Model-run outside testing showed it with both alive,
in 6 of 6 runs: a Green is under way at a `switch`, and then no instance leads. It stayed lit until one did, also after both gateways had exited 0.

## Fix

A gateway cannot tell "nobody leads" from a handover that it has not heard of, so it owes the second write for every doubt. The fight came from the two writes being close together, as when a lamp fell just before the doubt ended.
The second now comes no sooner than 250 ms after the first. A Green that it puts out was lit after the first, so that wait leaves none on for longer than the shortest doubt does.

Reading found one more way to lose that write: the lead came back, and was lost before any value came. The driver then took the lamp for another host's. It now owes the write until it hears that the other host has written the lamp.

We weighed doubting only a true takeover, and not each new epoch. A driver cannot tell them apart, since the other instance may have led without its hearing of it. Two quick takeovers would also still have fought.

## Cost

A lamp may blink a second time, until the new leader's next repeat, if a lead is lost within `answer_ms` and 250 ms of its beginning.

## Tests

`so_is_one_from_before_a_switch` and the next, in `crates/lockstep/tests/field/modbus/lost_writes.rs`. The wait has a test in `crates/host/modbus/src/heads.rs`, and the lead that is lost twice
has `it_is_still_counted_on_if_that_lead_is_lost_too` in `protocol`.
