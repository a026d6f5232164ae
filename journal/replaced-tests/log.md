# Tests that changed with the alarm of a later start

| Old test | New test | What differs |
|---|---|---|
| `liar::a_recorder_that_always_knows_later_starts_of_both_peers_restarts_neither` | `a_recorder_that_always_knows_later_starts_of_both_peers_is_no_longer_heard` | The lies and the assertions are the same. The rule that it takes out is now `Alarmist`. The peers do restart a few times, which the old test never ruled out. |
| `linked::the_same_holds_for_many_more_seeds` | `linked_zones_keep_their_promises_through_20_000_storms_of_each_kind` | The seeds and the judge are the same. It uses every core, and lists all seeds that fail. |
| `chaos::the_same_holds_for_many_more_seeds` | `no_fault_changes_or_loses_a_committed_entry_in_100_000_more_storms` | The seeds and the judge are the same. It uses every core. |
| `linked::the_same_holds_for_seeds_that_once_failed` | `linked_zones_come_through_the_storms_that_once_stalled_them` | It has five more seeds. |

Ten other tests of `linked` and `chaos` have only new names.

The first draft of the simulator's `an_input_that_waits_for_the_rest_of_its_scan_takes_no_old_or_torn_reading` asked for 100 readings of each input, and seed 10 gave fewer. That draft did not allow for the
known wait after an outage. The faults and the assertions are the same, and the last calm phase is now longer than all the outages.

## A second reader's verdict

This is from reading the changes. The tests were not run.

All four tests are as strict. Both deep searches keep their seeds, their kinds of storm and their floors on saved values. The test of seeds that once failed keeps its three seeds and adds five.
The liar's test has the same lies and assertions. Its old name promised more than the product now does, and it sets no bound on the peers' restarts.

The scan's test replaced no earlier test. Its longer calm phase leaves the checks of values alone, but the test says little of how soon an input recovers.

## A writer's demand in the linked scripts

A writer now shows its control cell only when that changes. Scripts that wipe the cells and bring an old writer back had counted on its showing it at each trigger, and
`rule_17_a_start_that_has_not_served_vouches_for_no_receipt` failed, since removing the rule did no harm. Their world now calls `Writer::show_again`, so they see what they saw before.
No script or assertion has changed. A second reader found that it loosens nothing.
