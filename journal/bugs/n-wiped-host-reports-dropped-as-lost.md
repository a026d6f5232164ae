# New: a wiped host reported history as lost that `--keep` had dropped

Found by model-run outside testing. 0.4.0 has it too.

An empty store has the floor of the last change, and looks for the chains that it inherits before it has heard a peer's head. Its peers had dropped those since, so `status` said for a moment that every copy was lost.

Such a store now reports what it lacks only once it has heard a peer, whose head has the floor. A true loss is reported that much later.

Test: `an_empty_store_reports_no_inherited_volume_as_lost_before_it_knows_its_peers_floor`, in `recorder/tests/disk/floor.rs`.
