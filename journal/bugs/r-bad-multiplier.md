# A multiplier whose errors follow no pattern could fool both channels

Found by a simulated defect, in trying to restore the promise for a processor that always gets one operation wrong.

- **How it showed.** With each unit's results garbled by a hash, 5 of 5,000 random stages had the same wrong value in both channels. All five had the bad multiplier. The ten other units had none.
- **Cause.** Channel B's two ways to multiply both used the multiplier, on different operands. That catches a stuck bit or a constant error, and no other.
- **Fix.** B's own way is shifts and sums, which also decide on an overflow.
- **Test.** `so_it_is_on_a_unit_whose_errors_follow_no_pattern`.
- **Cost.** One step for each set bit of the smaller factor, in channel B. We have not timed it.
- **What no software can cover.** A processor whose comparisons always say "equal" passes every check of itself. The manual keeps that exception.
