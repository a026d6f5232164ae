# New: a running `watch --cursor` lost the ticks between a change of a type and its undoing

Found by model-run outside testing, with no fault. Our fix of A1 caused it.

A watch ends a stream whose type changes, since its client expects the first type. When a later change brought that type back, it took the stream up again, and its
cursor moved past the ticks between. No later watch printed them.

A stream that has saved a tick in another type now stays ended for that watch, as in 0.4.0. Its cursor stays where it was, and the next watch goes on from there.

The random test had allowed such a gap after a `stopped` event, and no longer does. Test: `a_cursor_gets_the_ticks_between_a_change_of_type_and_its_undoing`, in `lockstep/tests/cluster/retyping.rs`.
