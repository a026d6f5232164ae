# K22: two links' flags passed trains back and forth for ever

Found by `scripts/check-areas`. [The first account](n-flags-pass-trains-back-and-forth.md) has how it showed, and its cause.

- **Wrong guess.** We had held that only a proof could tell this loop from a sound model with the same wires. The machine's own operations are enough, since they already give `true or undefined` a value.
- **Fix.** For each link, one tick has its safe value and a false flag, and all else is undefined. Whatever output then has its own link's safe value gets a train. A cycle of such steps is refused if one of them needs the flag. A link whose output is a constant gets no train, so the generated line passes.
- **Options.** To damp the loop at run time would mean to drop a late train or to call it valid, and each breaks a promise. To refuse by the wires alone would refuse the generated line.
- **Cost.** A new refusal. A railway that already runs such a loop can still be resumed, restored or moved off dead hosts. A loop that needs some other input's value too is not found.
- **Tests.** `a_loop_in_which_each_late_train_sends_a_train_back_is_refused`, which was expected to fail, and `such_a_loop_through_two_areas_is_refused_at_a_change_too_unless_a_flag_has_no_trains`.
