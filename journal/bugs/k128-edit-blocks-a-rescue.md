# K128: an edit in one area kept another from going round its dead hosts

Found by model-run outside testing of 0.5.0.

- **How it showed:** After a change of one area, `change` of another, stalled area exited 1, although nothing of that area differed.
- **Cause:** Only an unchanged model can go round a stall, and each area's model is the text of the whole railway.
- **Fix:** If a stall stops the change, and the area's part of the new text flattens to the same signals, the change begins again with the stored text, and says so.
- **Rejected:** To let the new text take over at uneven ticks. An edition of a model begins at one tick in each region, and replay relies on that.
- **Cost:** The first attempt is made in vain. An edit of the area's properties alone waits for its next change.
- **Test:** `an_edit_in_one_area_does_not_keep_another_from_going_round_a_dead_controller`.
