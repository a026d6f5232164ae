# H6: `run` and `change` deleted a backup, and other folders that they had not made

Found by model-run outside testing of 0.4.0. With `--dir .` and the runbook's `--out backup`, the next start or change deleted the backup. A first `run` deleted
the operator's `past`, `change`, `checkpoints`, `part`, `volumes` and `retired`. In a client bundle, such a backup made the bundle read as empty.

## Cause

Names stood for ownership. Every start removed seven names, whatever they held, and any entry called `backup` passed for the 12-byte mark of one.
Reading found three more of the kind: a resume deleted any `next` and every file in `feed`, and any `taken` was installed as a plan.

## Fix

`deploy::litter` goes by contents. It deletes single files whose names and places are the product's, and then only directories that have become
empty. `next` and `taken` are ours only if they hold nothing but a plan's files; otherwise they are left alone, and a change is refused until they are moved.
The mark must be a file of that size, beside a manifest that is no deployment's.

A mark of ownership inside each directory would be simpler, but 0.4.0 wrote none, and a switch that it had begun must still be completed.

## Cost

The checkpoints of 0.3.0, and the drafts of a change that it did not finish, now stay after an upgrade, since their names prove nothing.
A bare copy of a client bundle that is called `next` or `taken` still passes for a plan.

Tests: `service/files/foreign.rs`.
