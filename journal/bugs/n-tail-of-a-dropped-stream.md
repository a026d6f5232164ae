# New: a client that came back after a change missed the tail of a dropped stream

Found by reading. A client of `/v1/values` that was away while a change dropped or renamed its stream got 404, with or without `Last-Event-ID`. One that had asked for a pattern or for all streams,
and came back with `from` as the manual says, got neither the tail nor `stopped`. So did `watch --from`.

[The fix for cursors](a1-watch-skips-ticks.md) took an earlier model's stream only if it had a bookmark, and the console made no bookmark for a name that the present model lacked.

An earlier model's stream now also counts if it had not ended before the tick that is asked for, and an id is taken for any name that the run has had. With no tick and no id, the present model's streams
are meant, as before. Cost: a client that asks for old ticks may get names that the present model lacks, as in `export`.

Tests: `a_client_that_comes_back_gets_the_unread_tail_of_a_stream_that_has_been_dropped`, in `lockstep/tests/cluster/retyping.rs`. The random changes there now demand every stream of `/v1/values?from=0`.
