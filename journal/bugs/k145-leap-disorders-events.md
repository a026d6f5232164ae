# K145: a leap of all clocks put earlier events out of order

Found by model-run outside testing.

- **How it showed:** After all clocks went back by an hour, the first boot of a restarted host was listed after everything else.
- **Cause:** Each boot took out only the leaps that it had lived through.
- **Fix:** `leaps.rs` ties every boot to one time line: by the steady clock that it shares with its host's next boot, or else by the nearest start, silence, takeover or change.
- **Test:** `a_leap_of_all_clocks_changes_nothing_whichever_boots_live_through_it`.
- **Cost and limits:** Nothing without a leap. After a leap back, a boot that shares no steady clock is placed by dates that occur twice, so a coincidence can still misplace it.
