# Paired hosts that rebooted beside their cut link stalled every stream

Found by model-run outside testing of the fix of K158.

**How it showed.** Two hosts stand by for each other, the link between them is cut, and both reboot. No stream moved in 6 of 6 runs, which were watched for up to 50 s.

**Cause.** A log of the supervisors' turns showed that no leader ever reported a tie. The start had taken several epochs, and beside the cut a standby hears of each from the third recorder alone. After three,
rule 26 has it shun that recorder as faulty. A leader hears such a recorder again after a second with no progress, but standing by always counted as progress. So for a minute the standby ignored the only recorder that passes on its leader's note, and could not be elected.

**Wrong guesses.** That both hosts had spent their turns too early, and that the recorder which had never heard the leader would not support a resignation.

**Fix.** Standing by counts as progress only while the two other recorders show the same promise. To drop the exception would have let a faulty recorder's wild promise reach the others once a second, through the standby.
The rule only chooses which samples go unread, so it bears on no value.

**Tests.** `a_standby_does_not_go_on_shunning_the_only_recorder_that_hears_both_instances`, also without the rule. `streams_go_on_while_the_link_between_two_hosts_that_stand_by_for_each_other_is_cut` now reboots both.
