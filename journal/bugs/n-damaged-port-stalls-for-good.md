# New: a damaged cell in a node's own port stalled its streams for good

Found by model-run outside testing. 0.4.0 has it too.

One bit was flipped in each steady cell of a controller's port. The streams stood for ever, and `status` blamed the recorders.

The medium carries every cell again in rotation, which heals a reader's copy. But it carried the writer's damaged one too, and a node never writes a cell again with the same contents.

Now a node reads one of its own cells back at each trigger, and ends if the seal does not fit. Its next boot writes them all. Another idea was to forget one remembered seal at a time, but many cells are
shown only when they change, so that would not reach them. Keeping a copy of each would double a port's memory, for a fault that takes bad memory or a stray write.

A port's first word is its fingerprint, which only a start reads. If that was damaged, every restart of the node failed on it until the host started again. This was found by reading. The node now deletes such a port,
and the supervisor makes new ones, as after any deletion. That restarts all nodes of the host. Test: `a_node_starts_again_although_its_ports_fingerprint_is_damaged`.

Test: `streams_move_again_after_a_controllers_port_is_damaged`, in `crates/lockstep/tests/cluster/hygiene.rs`.
