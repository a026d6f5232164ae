# A recorder that had been cut off dated ten seconds of values by its catch-up

On 63 real machines, a site was cut off for 10 s. No lamp waited for over 1.2 s, but `export --times` showed a gap of 10.5 s in some streams. The values were right.

A recorder asks its peers for the true times after a jump in its own, and gives up after 4 s. That wait ran from the first question without an answer. A takeover just before the cut leaves such a question,
so the cut used up the wait. On its return, the recorder then gave out the times of its catch-up as soon as one question went unanswered. We found this by reading, and did not prove it from that run's records.

Each new jump now starts the wait again. The test is `a_recorder_that_gave_up_on_its_peers_in_a_cut_waits_for_them_again_after_its_catch_up`.
