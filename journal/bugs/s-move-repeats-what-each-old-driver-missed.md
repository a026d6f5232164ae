# A move repeated a train if each old driver had missed one

Found by `scripts/check-trains` [on an overloaded machine](r-checks-under-overload.md).

- **How it showed.** Three inputs had a pulse too many, each at the first tick of the new plan. The old plan had run for 17 s after `change` began, with gaps of up to 200 ms between scans.
- **The trace.** On each input, one old driver had slept through a train, and the other through another train, seconds apart. The leader had latched both. A new driver had seen both.

  | Input | First old driver missed | Second missed | Both missed | Pulses at the change |
  |---|---|---|---|---|
  | `in1_b8` | at 35.9 s | at 41.0 s | | 1 |
  | `in1_r34.far` | at 34.7 s | at 43.5 s | | 1 |
  | `in2_r6.near` | at 31.9 and 44.3 s | at 38.0 s | at 34.9 s | 2 |

- **Cause.** A train that only a new driver sees is latched at the change. `Move` summed such trains against each old source by itself, and took the smaller sum at the end. That is right only if the two have missed the same trains.
- **Fix.** Whenever all three are quiet, both sums become the smaller one.
- **Why no check had it.** The model check's moves with two old sources have one train and no misreading, and the unit tests had one train.
- **Test.** `any_three_trains_that_some_drivers_miss_during_a_move_are_three_to_the_new_source` tries every set of witnesses for each of three trains. Without the fix it counts four.

## What is left

If `change` hears no rest between the two trains, it finds the counts 1, 1 and 2. One train that all saw, and one that only the new driver saw, give the same counts, and then a pulse is owed.
Only the leader's total at the start of the move would tell them apart. `change` reads a ledger only once the old plan has ended, and a mark that was made anew keeps no trace of that.

To owe only what exceeds both old counts together would end this repeat, and lose the train in the other history. So we kept the repeat, which errs towards "occupied".
`two_trains_that_each_old_source_sees_one_of_with_no_rest_between_are_two_to_the_new_source` is expected to fail.
