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

## Still open

If A's disk is *lost* in that moment, and B has not yet heard that its entries were committed, the longer branch wins. B and C then hold just what they would if A had committed C's branch, or neither. The last of these needs
no lost disk and must go on, so to refuse would stop a sound run. Recorders hear of a commit within a step, and of a fork within 40 ms, unless they are cut off.

Test, expected to fail: `a_controller_that_goes_back_just_as_a_disk_is_lost_loses_nothing`.
