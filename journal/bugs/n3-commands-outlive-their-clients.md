# N3: commands that had timed out were carried out later, and out of order

A route that was requested and then cancelled during a stall stayed set when the stall ended. Closing an HTTP connection withdrew nothing that was already queued, and `events` never gave an outcome.

The queue of values is gone. [The design](../commands-now-or-never.md) has the options and what remains.

Tests: `crates/testing/sim/tests/sets.rs`, the storms' check `commands_are_now_or_never`, and `crates/lockstep/tests/cluster/commands.rs`.
