# K103: the refusal of `kind2-4` suggested `kind2-3`

A model-run review of 0.5.0 found it. Under the suggested reading `(-7) div 2` is -3, where Kind 2 v4 proves -4.

**Cause.** clap suggests the most similar of an option's possible values.

**Fix.** The option has its own refusal, which says to leave it out. What the known provers read differently is then refused. Kind 2 v4 itself was not run.

**Test:** `an_unknown_prover_is_refused_with_no_other_in_its_place` in `lockstep/tests/corpus.rs`.
