# New: a restore held an old substitute as if it had been `set`

Found by model-run outside testing during the fixes.

- **How it showed.** A run stopped while an input had its safe value, and was resumed with other safe values but saved no tick. Its restore held the substitute for good.
- **Cause.** `held` read the substitutes' marks only for a value that equalled the *present* safe value.
- **Fix.** In a run that follows `set`, it reads the mark of every input that is not in the field.
- **Cost.** Each checkpoint of such a run reads one tick of those inputs. Not timed.
- **Test.** `a_restore_holds_what_was_set_and_not_the_substitute_of_an_earlier_start` in `lockstep/tests/service/safe_values.rs`.
