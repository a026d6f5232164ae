# New: an input that nothing reads held up changes and `--keep`, while `status` said healthy

Found by model-run outside testing. 0.4.0 refuses such a change too.

A field input with no driver and no safe value has no ticks. A change of model and the floor wait for every input, but `status` followed only the waits of streams, and `keep_exceeded` compared only streams.

`status` now names such an input as `no_reading`, and the alarm counts inputs.

## A change ends the plan without it

A change of model takes such an input for *idle* if it stands still for 2 s while all other columns move. Its replay then takes the input as unknown, as the checker's scouts do.

- No value is made up, and no analysis says that nothing reads it. If any of the old state comes out unknown, the change fails and names the input. If any of the new state does, it asks for `--carry`.
- The input keeps a gap up to the change's tick. We had guessed that readers could not take that. They can, since an input that a change adds has the same gap.
- If a reading comes during the change, that is given up, since its replay has passed those ticks. The recorders' tally covers the last moment.

We did not latch a zero for it: the next model might read that as a clear track. To refuse such an input at the start would refuse a spare that a driver does supply.

Cost: such a change takes 2 s longer, and replays all ticks since the input's last, since the checker leaves no checkpoint beyond that.

Tests: `lockstep/tests/service/spares.rs`, and `monitor/src/diagnosis/checks.rs`.

## With another input further behind

Outside testing found that the change was still refused if another input, which was first read late, was further behind. An input counted as idle only once all other columns had passed it.
It is now enough that they all move, and that it stands still for 2 s more after that. A wrong guess only gives up the change.

Tests: `a_spare_input_holds_up_no_change_although_another_input_is_further_behind` and `nor_is_state_then_made_up_that_needs_it`.

## Still open

`--keep` waits for it, until a change takes it out or it gets a reading. A driver that came later would fill its ticks from where it stopped, so it is [a region that is down](a4-checker-stands-still.md).
