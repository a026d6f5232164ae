# New: `status` said `healthy` while one recorder's disk hung

Found by model-run outside testing, and in 0.4.0 too. An operator who then took another host out, as the guide allows, stalled every stream.

The recorder's HTTP thread went on answering, and only the second slowest disk of a zone was judged. A recorder whose commits take 2 s is now a fault of its own, of the kind
`slow_disk`. Two such disks are still put down to the zone. The time is that of the journal's write and fsync, so a disk that hangs first in the middle of a checkpoint is missed.

There is no cost. Test: `one_disk_that_hangs_is_a_fault_although_no_stream_waits_on_it`, in `monitor/src/diagnosis/tests.rs`.
