# New: a `set` that had timed out landed after a later one, and undid it

Found by model-run outside testing during the fixes. A request was lost after its connection stood, and `set` exited with "not confirmed". A second `set` was confirmed. Three seconds
later the first client's kernel sent the old request again, and the input went back for good.

## Cause

Nothing ordered requests but their arrival.

## Fix

A client first asks the feeder for a ticket, as it already asked which feeder leads. A ticket is void once a later one has been used for that input, or the feeder has restarted, or
the lead has moved, since the later request may have gone to the other feeder. A void request is not offered, so a client that still waits just takes another ticket.

Closing with a reset would have stopped this kernel, but not a queue on the way. A deadline in the request would compare two clocks.

Cost: one more round trip for a `set` to a controller with no standby. A request that is held back between a program and the console is not covered.

Test: `crates/lockstep/tests/cluster/late_sets.rs`.

[A later design](../commands-now-or-never.md) replaced this fix, and [its tests](../replaced-tests/commands.md).
