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
