# New: two gateways fought over a lamp that fell ahead of its time

Found by `chaos --trains`, in one of nine trials, after the fix for [W5](w5-green-outlasts-its-limit.md), which caused it. No release has it.

A leader was paused. Its gateway put a lamp out, the new leader's lit it 17 ms later, and each did so once more. Every value that was lit was a true one.

## Cause

A gateway repeats its writes for as long as its instance is known to lead. A lamp used to fall well after that. With the allowance for `answer_ms` it falls at an age of 230 ms, when a takeover may be over although the old lead is not yet in doubt.

## Fix

A gateway that serves one instance of a pair writes such a safe value once. It repeats it only from when the last value is too old, as it did before, or after a second, for a device that is always too slow.

## Cost

A device whose lamps have all just fallen gets no writes in that time, so its watchdog may trip.

## Tests

`a_lamp_that_falls_ahead_of_its_time_is_not_written_again_at_once`, in `crates/lockstep/tests/field/modbus/pairs.rs`.

We were looking for another failure. On a busy machine, the test of `chaos --trains` once found that dimming every lamp in the record broke `no-blink` in no more phases than the true record did. That happens if lamps truly blink in
both phases that are judged, or are dark throughout, and the allowance makes either likelier. We could not repeat it in nine trials, two of them on starved cores. The test now compares two doctored records, which must break it in no phase and in exactly one.
