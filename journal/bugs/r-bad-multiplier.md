# A multiplier whose errors follow no pattern could fool both channels

Found by a simulated defect, in trying to restore the promise for a processor that always gets one operation wrong.

- **How it showed.** With each unit's results garbled by a hash, 5 of 5,000 random stages had the same wrong value in both channels. All five had the bad multiplier. The ten other units had none.
- **Cause.** Channel B's two ways to multiply both used the multiplier, on different operands. That catches a stuck bit or a constant error, and no other.
- **Fix.** B's own way is shifts and sums, which also decide on an overflow.
- **Test.** `so_it_is_on_a_unit_whose_errors_follow_no_pattern`.
- **Cost.** One step for each set bit of the smaller factor, in channel B. We have not timed it.
- **What no software can cover.** A processor whose comparisons always say "equal" passes every check of itself. The manual keeps that exception.

## A regression

A second reader saw that a left shift, which channel B made by this product, had become the very shift that channel A makes. One bad bit of the shifter could have fooled both. That operation uses the multiplier again, since channel A does not. At first no test showed this, since the injected defects did not reach `whole_product`. Its shifts and sums now go through `processor`, so `the_channels_never_agree_on_a_result_that_a_defective_unit_has_made_wrong` fails if the left shift uses it. B's left shift also had two shifts by one left in it, which are gone.

That test then failed at once for another case: a product of words. Channel A cuts it to size by two shifts, and B made it by shifts, so a shifter that adds 1 gave both channels 3 for `1 * 2` in `uint8`. B now also has the multiplier work that product out, with no shift, and disputes it unless the two agree. That costs one multiplication. `a_processor_that_always_gets_one_operation_wrong_saves_no_wrong_value` now demands that a bad shifter is noticed too, since the simulated railway's products pass through it.
