# New: `change` failed with "is gone" under a short `--keep`

Found by reading two tests, which tried again after that error.

A change replays from the last checkpoint. If the floor made two steps meanwhile, as on a busy machine, its inputs were gone, and it gave up. It now begins again at a later checkpoint, as often as
the floor has moved. Once streams are being held, that is one of its five attempts.

Test: `a_change_whose_replay_the_floor_overtakes_begins_at_a_later_checkpoint`, in `lockstep/tests/service/keep.rs`. The other two no longer try again.
