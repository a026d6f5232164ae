# K124: a link went back to the Green from before a train

Found by model-run outside testing of 0.5.0.

## How it showed

With a queue of 0.2 s towards the reader's home, it latched Green, Red, the older Green as valid, Red again, and then Yellow.

## Cause

The standby's linker told of the train and of its end, while values come from the leader's own linker, which had not reached the train. Sensors share those rules, but two sound sensors are within 100 ms of each other and have no order of ticks.

## Fix

For a link, a train has passed only once the leader's own linker has counted it. That also ends the doubled train. The input stays safe for as much longer as the leader's linker is behind.

The first fix compared only counts, and we took a quiet moment to be never far off. Model-run outside testing showed a link that changed every 200 ms and stayed safe after a cut, since its linker had missed trains and was never aligned. A value now also counts as past a train if it was born after the leader heard of that train.

## Test

`a_train_that_the_standbys_linker_tells_of_first_is_followed_by_no_value_from_before_it`. The simulator's storms had missed the bug, since their link with trains is a bool, whose old and new values look alike.
