# New: `change` freed a lock in two equations when it became a call

Found by model-run outside testing. It came with [an earlier fix](n-new-lock-took-old-state.md), and 0.4.0 kept the lock.

- **How it showed.** With `was = false -> pre locked`, `locked = request or was and not release` became `locked = Latch(request, release or cancel)`. The points were free at K, nothing was asked,
  and `verify` passed.
- **Cause.** The earlier fix starts a new lock afresh unless the old variable read its own past, and it looked for that only within the equation. No state was lost either, as another stream still read `was`.
- **Not the fix.** Following the loop through other variables would carry this case. But in a ring every variable reads its own past, so new locks would inherit state again. Nor would it help `Latch(..) and enabled`,
  or a lock that takes over from one which stays for another stream. By reading, 0.4.0 freed those too.
- **Fix.** New state is asked about if its equation no longer reads an old variable that depends on state (`bypasses` in `losses.rs`).
- **Outside testing of the fix** kept `was` among the call's arguments, or put the call into another old variable. So new state is also asked about in either equation of two that read each other, and past
  old variables once a read has gone. It also measured 18 s for 3,000 locks that all read 3,000 new timers. Equations that read no old variable with state are now passed over; others can still be that slow.
- **Cost.** The first case takes a row, where 0.4.0 needed none. An extraction that changes no logic still needs none.

Test: `a_new_lock_is_refused_in_an_equation_that_no_longer_reads_the_old_one`.
