# New: a move's second attempt makes a new host's driver forget the inputs that it has named

Open. Found by model-run outside testing. The new drivers named their inputs after the staging, and then sent only changes. `change` tried again, and from its tick the clear tracks were substituted until they were named again.

The host takes the inputs back between attempts, and a driver keeps no reading of an input that comes back. [Trying again for a slow host](n-slow-host-loses-a-moved-train.md) made that more common. We kept the retry, since it saves a train and this fails safe.

For the same cause, a train is lost that only that driver sees between two attempts, which lasted over 4 s in outside testing with a silent host. One of nine episodes of random faults lost four at such a time.

No fix was tried. To keep the reading would renew one whose changes may have been ignored meanwhile. The ports would have to outlast the attempt, and they belong to its staged plan.

`a_reading_that_the_new_hosts_driver_has_named_outlasts_an_attempt`, in `crates/lockstep/tests/field/slow_moves.rs`, is expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this. A host keeps the staged inputs for 15 s after an attempt. No test of it is expected to fail any more.
