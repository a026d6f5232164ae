# A move repeated a train that one old driver had missed

Found by `scripts/check-trains` on overloaded cores, once in 23,211 trains. The home's driver slept through a short train during a change. The old and the new standby's drivers counted it, and it was latched again after the switch.

- **Cause.** A new source's mark came only from the old sources with which it had last been quiet. If that was just the driver that had missed the train, the train counted twice: in that driver's new mark, and as one that only the new source had seen.
  The trial's record does not have the rounds of `change`, so this is inferred from its scans. A unit test with that history gave the repeat.
- **Fix.** Every old source that the new one has ever met bounds how many of the new one's trains can be missing from the old total. The mark is lowered to fit.
- **What is left.** If the new driver also misses one train and alone sees another, while that old driver is never quiet with it, the two pass for one. That is [the limit of slow scans](k9-slow-scans.md).

Test: `a_train_that_one_old_source_misses_is_not_repeated_while_the_other_scans_too_seldom_to_meet`.
