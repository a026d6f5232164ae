# A host that had missed two changes repeated all its old trains

Found by model-run outside testing.

- **Cause.** One change took an input out of the field, and the next gave it a new ledger that counts from zero. A driver that never saw the plan between them went on with its old count.
- **Fix.** `change` gives an absent host no mark in a new ledger. A driver that is paused on a present host is another matter: the catalogue names the plan that its plan follows, and a driver that has slept through that plan begins new watches.
- **A wrong guess.** At first every driver that had missed a plan began anew. Model-run outside testing then lost the trains of a host that was cut off through two ordinary changes, which 0.5.0 had kept.
- The half in `change` has only the outside scripts for tests.

Test: `a_driver_that_has_missed_a_plan_repeats_none_of_its_earlier_trains`.
