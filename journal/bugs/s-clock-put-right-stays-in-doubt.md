# A clock that had been put right kept the saved times in doubt

Found by model-run outside testing, whose script for [an earlier wrong clock](p-deposed-leader-leaves-an-outage-unlisted.md) still failed in some runs.

- **How it showed:** One clock was set back by 600 s, and forward again. Outages of up to 4 s that came 20 s later were missing, or were only a `gap`.
- **Cause:** The host measured the two steps as 599,999 and 600,000 ms. So each later note said that its clock was 1 ms ahead, which no comparison corrects. The reader took any such figure for a wrong clock, until that host's next start. A real correction would nearly always leave such a rest.
- **Fix:** A clock is wrong only from 250 ms on, below which hosts do not notice a difference either.
- **Wrong guesses:** That the script was too strict, and then that the two steps passed for a leap of all clocks. The kept notes showed the millisecond.
- **The script afterwards:** It held in three runs of four. The fourth listed a stall of 1.2 s by the saved times, which its `watch`, with datagrams up to 600 ms late, had not seen as over a second. That is the script's limit. With `--later`, it sets the clock within 20 s of the outages, whose values may not be in a volume yet. `events` then exits 1, which the script does not accept.
- **Test:** `a_clock_that_has_been_put_right_but_for_some_milliseconds_hides_no_later_outage`.
