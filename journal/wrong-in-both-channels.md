# A formula that was wrong in both channels

## Problem

A change of timing made the simulator's test of bad processors stall. A leader whose `or` was stuck at 1 had sent a wrong row with a valid seal. Its neighbours noticed only when its standby made that row again.

The channels had been tested one operation at a time: wherever A is wrong, B differs. But B uses the same units for other operations. In `not a or c` with `a` true and `c` false, B's `not` and A's `or` both
give true. Arithmetic has the same hole, since two different wrong products are both unequal to the right one.

## Options

| Option | Verdict |
|---|---|
| Other instructions for B's `not` | `not (a and b) or c` would still fail. B must use some unit that A uses too. |
| Compare a hash of every intermediate result | Not built. It adds work to each operation in both channels, and a way from the machine to the comparator. |
| **B does each operation both ways, and its result is undefined unless they agree** | By the property that was already tested, each of B's results is then right or undefined. |

`the_channels_never_agree_on_a_wrong_result_of_two_operations` failed before the change. Its cost was not measured by itself. It is at most channel A's time for each operation.

Our first version made things worse. An operation that cannot fail has no site for its fault, so its "undefined" was a defined `false`. The simulator's test caught that too.

## Second design: a dispute ends the process

A model-run review ran 5,000 random stages with state through both channels' interpreters for each bad unit. "Right or undefined" was not enough.

| Hole | Cause | Seen |
|---|---|---|
| Both channels make a value wrongly undefined, which stops its stream. | B's objection was a fault like any other. A's wrong value then divides by zero or overflows, and operations of one line share their sites. | In 25 to 258 stages for each unit, with one site for all operations |
| Both channels agree that a replayed log differs from the model. | A wrong value and an undefined one are both unequal to the saved one. A shadow's tether compares in the same way. | As `WrongValue` in the simulator, at the first seed |
| Both channels give the same wrong value of an `if`. | Both used a conditional move, which the tests could not make wrong. An inverted bit is the same error in a word and in its complement. | In 384 stages |
| B gives a value where there is none. | It accepted its own result if the plain way had none. Both ways checked an index with the processor's flags. | By reading |

| Option | Verdict |
|---|---|
| A fault number that only B has | Not built. It closes the first hole and not the second, since an objection that travels as a value can be lost on its way. |
| **B notes a dispute beside the values, and the comparator ends the process** | Nothing that is done with the value matters. It adds one test to a trigger. Its cost was not measured. |

B now selects with a mask, and checks an index by a borrow. A dispute counts even if the formula would have hidden the wrong result, so a bad processor is found sooner.

The tests are `formulas.rs` and `a_bad_processor_that_replays_a_log_stops_no_stream`, in the simulator. A defect there strikes only the instructions in `processor.rs`, and not those of the interpreter or of B's comparison.
