# New: a takeover for a neighbour or a feeder was blamed on the recorders

Found by model-run outside testing of D10's fix, which added that kind of takeover. No release has it.

`events` said "its recorders did not hear it" of every leader that had run on and had its drivers. That was the only other way to lose the lead, and no longer is. The cause `unheard` now names all three.
It does not say which, since the old leader's host does not record what its probe missed.

Tests: those of `unheard` in `crates/tools/monitor/src/events/tests.rs`, whose expected words changed.
