# New: an input that nothing reads held up changes and `--keep`, while `status` said healthy

Found by model-run outside testing. 0.4.0 refuses such a change too.

A field input with no driver and no safe value has no ticks. A change of model and the floor wait for every input, but `status` followed only the waits of streams, and `keep_exceeded` compared only streams.

`status` now names such an input as `no_reading`, and the alarm counts inputs. The wait itself stays, since no value may be made up for it. Give it a driver or a safe value.

Tests: `an_input_with_no_reading_is_named_although_no_stream_needs_it`, in `lockstep/tests/service/checker.rs`, and `monitor/src/diagnosis/checks.rs`.

## Still open

`nor_does_it_hold_up_a_change_of_model` is expected to fail. We read the code for two fixes, and tried neither:

- **To refuse such an input at the start** would refuse a spare that a driver does supply, which works.
- **To end the plan without it** needs a gap in an input's ticks. Only streams have gaps today, and the replay, the checker and `export` all take an input's next tick to follow its last.

A `change` that keeps the model is made all the same, and can give the input a safe value. The input then begins at its own tick, and a change of model waits until it has caught up.
