# Trains that were counted after a break were lost

Found by model-run outside testing. Four trains that a driver counted between a break and a resume were never latched.

- **Cause.** A break dropped all marks, and a source with no mark counts nothing.
- **Fix.** A break only ends a mark's right to vouch. The break's own pulse pays for the first train that such a mark counts while the pulse lasts. Without that, a train that is there when the driver returns would show twice.
  The ledger has one more flag for this, in a bit that earlier logs leave at zero.
- **Options.** Counting the break itself as a train needs no flag. But it leaves an unheard source one behind, so a later break could lose a train.
- **Links** still dropped their marks, [which lost trains too](r-link-merges-trains-after-a-stall.md).

Tests: `the_trains_that_are_counted_after_a_break_and_before_the_next_tick_are_latched`, and the model check's promise "a counted train is lost".
