# K105: unknown state was proved into a live stream

Model-run outside testing of 0.5.0 found it, with the script `proved_state_ends_a_live_stream`. A latch that an idle input had left without a value was carried by proof into a signal, which ended at the change.

**Cause.** An undefined value was refused only if it was not proved.

**Fix.** It is also refused if no live stream of the old model read it. Any other live stream that would have no value got only a warning at first, and [is now refused too](p-change-ends-a-stream.md).

**Test:** `state_that_no_input_made_known_is_not_proved_into_a_stream` in `carry/tests/carry/properties.rs`.
