# New: a value for a lock reached only its reader's `pre`

Found by model-run outside testing. 0.4.0 has it.

- **How it showed.** `locked,true` was accepted for a call that keeps its lock in a local variable. The lock began free, and a detector saw a release.
- **Cause.** A value is refused if no `pre` takes it, and the detector's did.
- **Fix.** If none of the `pre`s that define the variable takes a given value, `ignored_values` asks about those that are new, or that it copies from its own call.
- **Not the fix.** To pass the value on to what the variable copies [has freed a lock before](n-carried-value-misses-a-copy.md).
- **Cost.** One more row.

Test: `a_value_that_only_a_reader_remembers_does_not_pass_for_the_locks`.
