# Events that a failing disk did not take are lost at a power cut, with no `gap`

Found by model-run outside testing, at 640 controllers, and then twice in a small deployment. It is open.

- **How it showed.** A host's disk failed every write. `events` listed five restarts and a denial from that host's memory. The host then lost power before its next copy to its peers, and no later list had those events, or a `gap` for that host.
- **Cause.** By reading, `events/gaps.rs` calls a crashed life whole if the next start finds the last known note on the disk. Nothing remains of notes that reached neither the disk nor a peer.
- **To try.** Copy to the peers at once when a write of events fails, so that the present rule gives the gap. We have not tried that, and it has no test.
