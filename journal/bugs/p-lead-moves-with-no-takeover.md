# A lead moved with no `takeover` event

Found by model-run outside testing.

- **How it showed:** After an outage of the recorders, the other instance led, and no event said so.
- **Cause:** An instance notes a takeover only if it takes the lead from a leader that it was following.
- **Fix:** The reader also lists a lead that follows the other instance's, if that instance's supervisor has lived on.
- **Test:** `a_lead_that_moves_while_the_recorders_are_away_is_a_takeover`.
- **Cost and limits:** A lead that moves while the old leader's host restarts too has only that host's `start`.
