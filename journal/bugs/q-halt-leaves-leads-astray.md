# An `upgrade` that halted left leads astray

Found by model-run outside testing, in the first fix of K162 and K168.

- **How it showed.** A switched home that had been made to lead kept the lead. The marks of an earlier, interrupted command stayed.
- **Cause.** A halt lifted only the marks that its own process had made.
- **Fix.** A halt goes by a survey. It lifts every upgrade's mark, and relieves each switched home whose standby is fit.
- **Test.** `an_upgrade_that_halts_relieves_a_switched_home_which_it_has_made_lead`.
