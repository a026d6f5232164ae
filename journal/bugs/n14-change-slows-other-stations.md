# N14: a change slowed a station for another station's outage

After one of two unlinked stations had been down, a change halved the other station's rate for twice that time, since all regions had to reach one tick.

Regions that are far apart now [change at their own ticks](../own-ticks.md). They still share a tick in a run with a last tick, or beside an input with no reading, and `change` then says how long it will slow them.

Tests: `crates/lockstep/tests/service/regions.rs`.
