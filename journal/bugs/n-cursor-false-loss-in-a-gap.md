# New: a cursor reported a loss where a gap ended at the floor

Found by model-run outside testing. A cursor had read a stream to its end, and a change took the stream up again. The floor of `--keep` came to rest on that tick, and another change followed. The cursor then exited 2 for a tick that never had a value.

`Track::drop_below` dropped the piece that says where the stream had ended, since the next began at the floor. A watch that has a place now keeps that piece. There is no cost.

We first let a cursor skip the gap if it had been told of the end. A cursor's file does not keep that.

`a_cursor_has_lost_nothing_of_a_stream_that_a_change_took_up_again_at_the_floor_unless_it_had_ticks_to_read`, in `crates/lockstep/tests/service/windows.rs`, failed before.
