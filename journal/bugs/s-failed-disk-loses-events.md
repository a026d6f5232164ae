# Events that a failing disk did not take are lost at a power cut, with no `gap`

Found by model-run outside testing, at 640 controllers, and then twice in a small deployment. That case is fixed, and a narrower one is open.

- **How it showed.** A host's disk failed every write. `events` listed five restarts and a denial from that host's memory. The host then lost power before its next copy to its peers, and no later list had those events, or a `gap` for that host.
- **Cause.** `events/gaps.rs` calls a crashed life whole if the next start finds the last known note on the disk. Nothing remains of notes that reached neither the disk nor a peer, and a copy waited for one to five seconds.
- **Fix.** The first write that fails ends that pause. A keeper then has a note that the disk lacks, so the present rule gives the gap, however much more is lost.
- **What we did not do.** Every round tries the disk again, and each try is news. So to leave out all pauses while the disk fails would be a busy loop.
- **Test.** `a_disk_that_begins_to_fail_has_one_copy_made_with_no_pause`.
- **Cost.** One early copy each time that a disk begins to fail. A crash within that one request still leaves no gap.
- **Still open.** A host that reaches no keeper leaves no trace either, and `events_that_reach_neither_a_failed_disk_nor_a_keeper_leave_a_gap` is expected to fail. By reading, nor does a disk that hangs, since each copy waits for it. A `gap` after every crash would cover both, but every `events` would then exit 1 after any crash.
