# New: a new lock behind two arrows takes no value

Found by model-run outside testing. The change was refused, so no value was wrong.

- **How it shows.** A change adds `Latch(first, r)`, with `q = s -> s or pre q and not r`, in a `condact` or for a new stream. It asks for a value for `q`. With that value it says `may see a false edge`, and asks for a value.
  `s -> s or (false -> pre q)` does the same with other arguments.
- **Cause.** With `first` for `s`, `s or ..` counts as a second arrow. `hidden_by_arrows` does not see a given value past an inner arrow, so the outer one starts afresh and would hide it.
- **Not tried.** Dropping the question would ignore the value and free the lock. Passing the value through every arrow would make readers' arrows skip their first tick.
  A fix should run only an arrow that is on the lock's own loop.
- **Way round.** Write the lock as `s or (false -> pre q) and not r`.
- **Test.** `a_value_answers_for_a_new_lock_behind_two_arrows` in `carry/tests/carry/starts.rs`.

**Closed** by [carrying only what is proved](../carry-by-proof.md). The draft has a row for each `pre`, and each takes a value. `a_value_answers_for_a_new_lock_behind_two_arrows` passes.
