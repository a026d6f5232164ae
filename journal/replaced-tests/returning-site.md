# Tests that the reasons for eras changed

| Test | Change |
|---|---|
| `liar::a_wild_era_closes_nobody` | It showed that rule 25 is needed by the zone's standing still without it. The zone now recovers even so. The scenario is kept, and the test also demands what its name says: both sound recorders stay in their era at every trigger, which fails without the rule. |
| `endings::shows`, which seven tests of rule 18 use | An outbid proposer now gives up, so 100,000 random runs no longer met the harm of a late acceptance. A new search stalls the proposer in each round and delays its messages by each time, and finds it at once. That search also runs with all rules in place. A void ending takes 18,465 random runs to do harm, so the limit is 25,000 for 5,000. |
| `sim`, `reaction::an_output_is_saved_with_its_controllers_input_and_a_neighbours_output_after_it` | The first era now opens a round later, and the two controllers start at different triggers. An exported output of tick 0 waits for its reader to start. The test compares ticks 1 to 100 for that output, in place of 0 to 99. |
