# A busy link latched each train twice after one cut

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed:** After the leader's linker was cut off for a second, a link with a train every 8 ticks latched 81 to 117 trains for 62, for as long as it stayed busy.
- **Cause:** That linker had missed trains, so its tally no longer raised the total. A link never waits, so each train that it showed was latched with nothing owed. The standby's count then owed the same train again. Only an alignment mended the mark, and that needs a quiet time.
- **Fix:** A link's pulse ends only once its own linker is past all counted trains. So the next train that this linker shows is new, and the leader marks it with the total plus one.
- **Rejected:** To mark it whenever its value is younger than the last count. That never settles if a value's age is longer than the time between trains. To report each train's tick would be exact, but changes the reports and the ledger.
- **Test:** `a_busy_link_latches_each_train_once_again_after_its_leaders_linker_has_missed_some`.
