# New: a recorder that is written off keeps a leader in place

Found by model-run outside testing, in 5 runs of 5. It was a stall, and is fixed.

One recorder is cut off from the other two, and written off. The leader then hears only it and one other. No tick was saved in 25 s, although the standby reached all three.

- **Cause.** The leader counted that recorder's echo, and so beat on, although its receipts no longer counted.
- **Fix.** Echoes are counted by the function that counts receipts and promises, which applies rule 8. The log gains no rule and no state. Beats only decide when an election begins, so no saved tick rests on them.

Test: `a_recorder_that_is_written_off_keeps_no_leader_in_place`, in `quorum`.
