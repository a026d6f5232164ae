# One wide row for many readers

## Problem

A controller that sends a row of 1,000 values to 200 others makes 33 to 38 Hz, where `plan` says 50. Such a row is 42 runs. The memo that lets mirrors share an encoded run leaves wide rows out, so each run is compared and encoded again for every reader.

## What was tried

We let the memo keep wide runs too, with whether the first row builds on the one before as a part of its key. These are two spans of 3 s on a busy machine, in development builds an hour apart, with 50 readers and a row that seldom changes.

| us a trigger | The sender | One reader, which the change does not touch |
|---|---|---|
| Before | 2,964 and 3,073 | 402 and 389 |
| With the memo | 1,472 and 1,822 | 278 and 293 |

The reader's fall shows how much is noise, so the gain may be only a quarter. The flat engine took that memo over, and [encoding each row once](rows-encoded-once.md) then replaced it.

With 200 readers, one channel of the sender took 1.98 ms with the memo and 1.89 without it, in one run of the meter each. What is left is the count of cells: each run has its own, so the sender seals 8,400 at each trigger, and its medium carries as many.
**The rate with real processes has not been measured again.** Fewer cells would need runs that share a cell while their rows hardly change.

## The planner's prices

`plan` has given 9% of a core to a controller that took 55%. That one is a chain of products and remainders, which are priced like a sum, although channel B multiplies bit by bit.
In a development build, a chain of sums cost 32 to 51 ns an element, and one with a product, a remainder or a quotient as well 68 to 89. Those builds slow every operation down for the tests of faults, so no price was changed. It needs a release build on an idle machine.
