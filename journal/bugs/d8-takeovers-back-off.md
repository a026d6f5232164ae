# D8: takeovers backed off for minutes

Found by model-run outside testing of 0.4.0. The other half of D8, a takeover that is forgotten by nodes that go back with their
memory (K22), is still open: we did not get to it.

With one host dead, each new era stopped its controllers four times as long as the one before, if the eras came within a second
of beats of each other.

An era's epoch has the form of a home's. So each era counted as a change of leader, and the election of the standby as another. Each
doubled the time-out, although the home had never run.

A change to an era's own epoch, or from it, now deposes nobody. A home that does start asks for an epoch of its own first, so
one that is slow still gets ever longer. To excuse every leader that never beat could have deposed such a home for ever. It costs nothing.

`eras_in_quick_succession_do_not_slow_a_standby_whose_home_is_dead`, in `quorum`, runs with the rule and without. Its first form
opened each era by restarting two recorders, and showed nothing: a recorder that restarts forgets its back-off.

## Still open: the forgotten takeover

No fix was tried in this round. `cargo run -p sim --example seeds 740588 --images --standby` still ends with "a run that was restored does not move although every node is up".
In its last fault the home of controller 2 is paused and a recorder is killed. Then that home and all three recorders go back by up to 150 ms with their memory, and its standby
does not. Afterwards all recorders serve, and the home runs but waits for room in a buffer. [digests.md](../digests.md) has the first account.

Test, expected to fail: `a_takeover_that_nodes_forget_by_going_back_with_their_memory_stalls_nothing_for_good`, in `crates/testing/sim/tests/known_issues.rs`. It is that seed,
so a change to how faults are drawn can make it pass with nothing fixed.
