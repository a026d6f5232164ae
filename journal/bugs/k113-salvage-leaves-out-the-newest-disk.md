# K113: a salvage left out the newest disk

Found by model-run outside testing.

## How it showed

Two old disks lay beside a third with a damaged store and sound volumes. The salvage had 94 ticks, and the third disk alone gave 1,692.

## Cause

If two disks opened, the salvage took what they agreed on and looked no further.

## Fix

It always works out what the best store and the volumes give as well. It takes that if it has more values, is of the same chain, and has the same values as the two disks where those are not sealed. That reads each store once more.

The first version also took ticks that only one disk had had, since an earlier reader had settled them on the copies. Three tests in `copies.rs` showed that, and were at first blamed on the cut of K112.

## Test

`two_old_disks_do_not_hide_the_volumes_of_a_third_whose_store_is_damaged` in `crates/lockstep/tests/cluster/salvage.rs`.
