# New: a path named the call of another variable

Found by model-run outside testing during the fixes.

- **How it showed.** With `north, south = (Lock(10), Lock(500))`, `replay north/count` printed south's count. A carry file's row would have gone to the wrong lock likewise.
- **Cause.** All calls of an equation went by its first variable, and the last call had the bare name.
- **Fix.** Each member of a tuple, also under an `if`, `->` or `pre`, goes by the variable that it defines. Nothing stored changes: checkpoints name memories by their place
  in the text, and the names of release 0.3 keep the old rule.
- **Cost.** Paths in such equations change: `north/Lock()/count` is now `north/count`, and `north/count` is `south/count`.
- **Test.** `each_call_of_a_tuple_goes_by_the_variable_that_it_defines` in `lockstep/tests/service/tuples.rs`.
