# A resume that first named a flag latched substitutes as valid

Found by model-run outside testing. The guide's route was released with no train.

- **Cause.** As an ordinary input, the flag had been latched some ticks ahead of its input. The input then latched substitutes beside those old values.
- **Fix.** At a tick that its flag has taken already, and at which the flag is not known to be false, an input takes only a true reading. A break or an owed train is latched once it has caught up. The rule is in the engine, so it covers
  resumes, restores and changes alike.
- **Options.** Each of those three could refuse such a flag. That is three checks, and the only remedy would be to run on without the safe value.
- **Cost.** Such an input waits for its driver for those ticks, as it did before it had a safe value.

Test: `a_flag_that_ran_ahead_as_an_ordinary_input_is_true_for_no_substitute`.
