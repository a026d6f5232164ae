# Counts beside lone ticks

`assert_lone_ticks_last`, in `crates/lockstep/tests/cluster/counts.rs`, has two recorders store ticks that only one of them knows to be committed. It demanded that `status`, `export`, `replay` and `backup` then succeed without those ticks.
That is [K111](../bugs/k111-backup-lacks-a-confirmed-set.md), since a reader cannot tell that state from one in which a driver has had both receipts.

The scenario is the same. Each of the four must now have the lone ticks or give no count (the last three by exit 1), `export --to` must give the ticks before them, and all four must succeed once the recorders are healed.
