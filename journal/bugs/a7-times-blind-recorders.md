# A7: one `export --times` locked all three recorders against other clients

Found by model-run outside testing of 0.4.0. With 800 inputs and 800 streams on one controller, a `watch` got nothing for 12 s, and `status` said that the zone had
no quorum.

The times of recent ticks are looked up in the log's entries, under the lock that every reader needs. That was done once for each column, and each entry has a record
for each column. The client then asked the other two recorders as well. There is now one pass over a log for all spans of a request.

The pass is still under the lock, as long as a read of the values themselves. `recorder/tests/disk/wide.rs` shows it with 50,000 columns, for which the old code
had no answer after a minute.

## K30: `verify` did not finish on overloaded recorders

It was seen on small hosts under `fan-in`, and asks for no times. Every reader gave up on a zone that had not answered in 5 s. `verify` now doubles its limits at each
time-out, up to 16 times their length, and is as much slower to ask a second recorder. One that refuses still ends it after 5 s. We had no such hosts again, so
`verify_waits_for_recorders_that_take_longer_than_other_readers_do`, in `lockstep/tests/service/readers.rs`, pauses the recorders instead.
