# H15: recorders that are put back with their memory could save ticks anew

It was known as K5, from [the work on digests](../digests.md). It is closed where a node can tell, and open where none can.

## How it shows

A controller and two recorders of its zone are put back from snapshots of their machines, or one recorder beside another that lags.
They commit other inputs for ticks that were saved. The third recorder knows better, but was polled only every 0.6 s. We saw it in
the checks of linked zones, on the real state machines. A recorder's image takes a hypervisor, so no real process was tried.

## What a node can tell

A machine that comes back from a snapshot may find that a clock has leapt: the calendar, or the steady clock too. Nothing used
that. Worse, a steady clock that leapt defeated the one sign that there was. A peer quotes the last time that the recorder told
it, and that was no longer in the recorder's future.

Now a leap of a second in either clock is an *absence*. The recorder's own clock stands still through it, so the quoted time gives it
away. And it takes no entry and gives no receipt until both peers have answered a new poll, or for 0.7 s.

It must not take entries either. Our first thought was to hold back only receipts, but a branch that two disks hold wins the audit. It does go on
catching up from its peers meanwhile: without that, a recorder that woke beside a dead one missed an existing test's limit.

## What no node can tell

Take the moment of the snapshot, and let the third recorder die just then. The controller and the two others must commit the next
input without it, since one dead host may not stop the railway. Now put the three back, clocks and all, and let the third be slow. Their
memory, disks, clocks and messages are bit for bit those of the first case, so they commit again. To prevent that, each commit
would have to wait for all three.

The same holds with a leap, once the third has been silent for the 0.7 s: a pause beside a dead host looks just like it. In both cases the
fork is found when the third is heard, no controller mixes the histories, and a client that resumes with its cursor is told.

## Cost

A recorder that was paused for a second or more, or whose fsync took that long, gives its next receipt one round trip later, or 0.7 s later if a peer is dead.

## Tests

`rule_11_after_an_absence_a_recorder_asks_both_peers_before_it_gives_a_receipt` in `quorum` loses a saved value with the rule taken out.
`rule_11_and_goes_on_without_one_that_is_dead` has the other side. `two_recorders_that_are_put_back_with_their_clocks_end_on_one_history_or_are_refused` has the
case that no node can tell.
