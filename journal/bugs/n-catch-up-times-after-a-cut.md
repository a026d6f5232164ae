# A recorder that had been cut off dated ten seconds of values by its catch-up

On 63 real machines, a site was cut off for 10 s. No lamp waited for over 1.2 s, but `export --times` showed a gap of 10.5 s in some streams. The values were right.

A recorder asks its peers for the true times after a jump in its own, and gives up after 4 s. That wait ran from the first question without an answer. A takeover just before the cut leaves such a question,
so the cut used up the wait. On its return, the recorder then gave out the times of its catch-up as soon as one question went unanswered. We found this by reading, and did not prove it from that run's records.

Each new jump now starts the wait again. The test is `a_recorder_that_gave_up_on_its_peers_in_a_cut_waits_for_them_again_after_its_catch_up`.

## Two more causes

Killing data centres of a small country on one machine then showed false gaps of 0.5 to 5.6 s.

| Cause | Fix | Test |
|---|---|---|
| No entry could be dated before the entry in front of it. In a large controller's log, that is often a piece of a snapshot, which had come with the same catch-up. | The limit is now the time of the last value. | `a_catch_up_that_begins_with_an_entry_without_values_gets_the_peers_times` |
| A recorder asked its peers, and then copied its entries for a client or a volume. The catch-up added unchecked entries in between. | It copies first, and copies again if the answer changes any time. | `entries_that_a_catch_up_adds_while_the_peers_are_asked_are_not_given_out_with_its_time` |

We found the second cause first, and false gaps outlasted its fix. With both fixes, one death of a data centre among 160 controllers showed no false gap. The same trial without them showed one of 4,289 ms.
