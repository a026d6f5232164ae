# N: a cursor was told that a tick was gone which had never existed

Found by model-run outside testing during the fixes. 0.4.0 had it only with `--keep`, and the fixes of `prune` brought it there too. A stream had ended by an undefined value,
two changes did not mend it, and the run was pruned past them. A cursor that had seen everything then exited 2 for good.

Such a stream has an empty piece in each later plan. `Track::drop_below` took one for its first kept tick, and dropped the piece that says where it really ended. A piece is now
dropped only for a later one that has ticks. There is no cost. `tests/service/windows.rs` shows it.
