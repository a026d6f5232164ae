# A multiplier whose errors follow no pattern could fool both channels

Found by a simulated defect, in trying to restore the promise for a processor that always gets one operation wrong.

- **How it showed.** With each unit's results garbled by a hash, 5 of 5,000 random stages had the same wrong value in both channels. All five had the bad multiplier. The ten other units had none.
- **Cause.** Channel B's two ways to multiply both used the multiplier, on different operands. That catches a stuck bit or a constant error, and no other.
- **Fix.** B's own way is shifts and sums, which also decide on an overflow.
- **Test.** `so_it_is_on_a_unit_whose_errors_follow_no_pattern`.
- **Cost.** One step for each set bit of the smaller factor, in channel B. We have not timed it.
- **What no software can cover.** A processor whose comparisons always say "equal" passes every check of itself. The manual keeps that exception.

## A regression

A second reader saw that a left shift, which channel B made by this product, had become the very shift that channel A makes. One bad bit of the shifter could have fooled both. That operation uses the multiplier again, since channel A does not. No test shows this: the defects that the tests inject do not reach `whole_product`.
