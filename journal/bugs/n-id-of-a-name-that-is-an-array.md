# New: an event's id was ignored once its stream's name was an array's

A lead of model-run outside testing. A client of `/v1/values?streams=s` came back with `Last-Event-ID` after a change had made `s` an array. It got the elements from their latest ticks, and no word of its own stream's unread ones.

The console dropped the header unless the name was one stream's. Taking it for [any name that the run has had](n-tail-of-a-dropped-stream.md) was not enough: the name then chose the elements too, and all shared one bookmark.

An id now resumes exactly its stream, which ends with `stopped`, as for a client that stayed. A request gets ids only if its name has chosen that one stream. An id that cannot be used gets 400.

Test: `an_id_stays_with_its_stream_when_the_name_becomes_an_arrays`, in `lockstep/tests/cluster/cursors.rs`.
