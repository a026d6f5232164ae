# New: a host that fell silent held up a change, or the railway

Found by model-run outside testing during the fixes, and by following leads that had only been read.

| How it showed | Cause | Fix |
|---|---|---|
| The first recorder's host fell silent as the hold began. All streams stood for 9 to 14 s, despite standbys. | The recorders were asked to seal under the hold, which tries a second one only after 5 s. The silent host was then asked to decide. | They seal before the hold. The decider is one whose host has answered beside the last Keep. |
| A host froze, or its disk hung, after the roll-call. `change` waited 24 h. | Copying history may take that long. | Meanwhile the host must show every 3 s that its disk takes a write. After 12 s without that it counts as down. |
| A host that could not write at the switch exited. | It ended its nodes first. | It writes first, and tries again twice a second. |

The 60 s lease of a stage, another such lead, has been renewed throughout since [D2](d2-overlapping-changes.md).

Tests: the last three of `crates/lockstep/tests/service/interruptions.rs`. `every_step.rs` beside it interrupts a change at four steps, with each host dead, late, or dead under a second change.
