# An outage of the recorders spent the wait for a takeover

Found by model-run outside testing. The leader's driver died while two recorders were paused. As commits resumed, a train was invented, although the standby's driver had kept watch.

- **Cause.** The leader's wait of 2.4 s for an election ran on while none could be held.
- **Fix.** That wait begins anew while entries have waited for a commit for longer than the input's own wait.

Test: `an_outage_of_the_recorders_does_not_spend_the_wait_for_a_takeover`.
