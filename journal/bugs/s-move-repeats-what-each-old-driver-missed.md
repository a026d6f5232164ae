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

## That fix was not enough

A later overloaded trial had 26 such repeats, in a change that took 90 s. `change` hears the drivers only before and at the hold, and not while it waits for a second machine, or brings regions together. We had taken it to listen throughout.
So two misses that lay 9 s apart fell between the same two rests. The counts are then those of 1, 1 and 2. One train that all saw, and one that only the new driver saw, give the same.

Only the leader's total at the start of the move would tell those apart. `change` reads a ledger only once the old plan has ended, and a mark that was made anew keeps no trace of that.

- **Second fix.** Between two rests, a new source is owed only what exceeds both old sources' counts *together*. No tally then exceeds the true number of trains.
- **Test.** `two_trains_that_each_old_source_sees_one_of_with_no_rest_between_are_two_to_the_new_source`.

## What is left

A train that both old drivers sleep through is now missed although a new driver saw it, if another train passes between the same two rests. Without the move it would be missed too, whereas the repeat was the move's own doing.
`a_train_that_only_the_new_source_sees_counts_although_no_rest_is_heard_before_the_next` is expected to fail.

Listening throughout would narrow that to trains with no rest between them. It would ask every host a dozen times a second for as long as a change takes, which can be hours, and was not built.

All of this has since been [replaced by timed scans, and by moves that keep a source](../timed-scans.md).
