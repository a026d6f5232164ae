# New: a recorder that restarted beside a fork gave up saved entries

Found by a model-run sweep of the simulator: `seeds 800212 --images` ended with "saved entry 169 of controller 2's log has changed". It was 1 of 1,500 seeds with images. The code was the same in 0.4.0. No real
process was tried.

Recorders A and B saved some entries while C was paused. The controllers went back by 25 ms with their memory, and gave C other entries, and more of them. A restarted on its own sound disk, before B and C had compared their
logs. Both are covered faults.

A start compared its disk only with the *better* of its peers' logs, which was C's. So A took its own disk for one of an abandoned history, set it aside, and copied C's branch. Two disks then held that, and it was served.

- A disk is now set aside only if both peers lack what it has settled. If one does, that is a sign of two histories, and the audit decides with all three.
- A start that has copied a log checks it against what *each* peer has settled, before it gives any receipt. So an empty or old disk cannot make the wrong branch a majority either.

The model check had images and restarts, but no scenario with both. It now has one.

Cost: a disk of an abandoned history opens an era in place of a quiet repair, if a peer has archived the entries that it could be told by.

Tests, in `quorum`: `rule_16_and_keeps_a_disk_that_one_peer_bears_out` and `rule_16_a_start_copies_no_branch_that_a_peer_has_ruled_out`. Each runs with its rule and without.

## If the disk is lost

If A's disk was *lost* or put back in that moment, and B had not yet heard that its entries were committed, the longer branch still won. We had argued that to refuse would stop a sound
run, and left it. That was the wrong choice, since a stall is only a cost. There were three ways to the loss:

| Way | Now |
|---|---|
| A copied C's branch in its start, and so made it a majority. | The peer that is asked first checks its log against the other peer's end, and supplies nothing if they have forked. A check after the copy would be too late, as the audit would count that. |
| The audit took the longer of two branches that one disk each held. | It asks of each whether it may have had a second receipt (`era/branches.rs`). A settled length or a claim decides. So does a third recorder that is sure of its disk, also across a restart. Otherwise the zone is refused by name. |
| A came back from before a wipe, with C's branch on it. | Its peers then know of a later start than it does. It notes that on its disk until it serves, and counts for either branch. |

Cost: a zone can be refused although neither branch was committed, if the third recorder's host was down, or the recorder was killed in a start, and no claim decides. No rule can tell that from an old disk, since the three disks are the same.
It takes a controller that goes back by less than its uncommitted entries, of which the two recorders have got different ones. One of 8,000 storms of controllers' images ended so (seed 11,293).
At first any restart of the third did too, in 3 of 600 seeds of the simulator, so its footprint now counts, and the simulator keeps one for this purpose. One is left (`seeds 800385 --images`). An
operator must then give up one branch. The logs downstream cannot decide it in general: a client may have been shown a tick that no other log has used. A survey's reply grows by 8 bytes a log, and a start's request for entries by about 25.

Tests, in `quorum`: `a_controller_that_goes_back_just_as_a_disk_is_lost_loses_nothing`, `rule_16_a_disk_from_before_its_last_start_makes_no_majority` and `rule_16_no_branch_wins_by_its_length`, each also without its
rule, and a new kind of storm. The model check used to lose no disk beside an image, and now does. It and the storms of images allow the refusal only where `is_even_fork`, which reads the entries themselves, finds such a fork.
`a_zone_whose_host_restarts_beside_an_even_fork_keeps_both_versions_until_one_is_given_up` and the test after it show the cost, and the manual's way out.
