# A host that had missed two changes repeated all its old trains

Found by model-run outside testing.

- **Cause.** One change took an input out of the field, and the next gave it a new ledger that counts from zero. A driver that never saw the plan between them went on with its old count.
- **Fix.** The catalogue names the plan that its plan follows. A driver that comes from any other plan begins new watches.
- **Options.** `change` could leave the hosts that did not answer unmarked. That misses a driver that is paused on a host that answers.
- **Cost.** A driver that has missed a whole plan vouches only once it is aligned, and what it counted before is not latched.

Test: `a_driver_that_has_missed_a_plan_repeats_none_of_its_earlier_trains`.
