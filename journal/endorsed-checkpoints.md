# A second host endorses each checkpoint

## The problem

[One bad bit in a checker](bugs/k110-checkers-bad-bit.md) went into a checkpoint, and from there into the controllers.

## Options

All but the last were argued, and not built.

| Option | Verdict |
|---|---|
| Two replays in the checker's process | They share code pages and the processor. |
| Compare with the controllers' snapshots at a change | It protects neither `replay` nor the base, and a wrong base cannot be mended once its inputs are dropped. |
| Two checkers that publish digests | A run on one host has only one checker, and both would have to choose the same ticks. |
| The checker asks another host, whose digest is stored with the state | Chosen. The reader checks the digest, so a bit that flips after the comparison is caught too. |

The two compare values, and not bytes, because the cause of an undefined memory depends on where a replay began.

## Checkpoints of earlier releases

To trust them would leave the bug in place for every upgraded railway. To ignore them for good would slow `replay`, and stop the floor for as long as `--keep` lasts. So the checker replays the present plan once, and compares each on its way.
Its endorsements say below which tick they were right. Those of earlier plans [never count](bugs/s-ended-plans-checkpoints.md).

## Costs

A second host replays every tick and reads every input, at the lowest priority. The checker waits for it once a minute. No checkpoint is stored while no other host of the first zone answers, unless the checker's host has two of its recorders.
After an upgrade, `replay`, a change or a backup replays the whole present plan until the checker has done so.

## What is still taken on one machine's word

| State | Why |
|---|---|
| A base that an earlier release stored | The inputs behind it are gone. |
| A state that an earlier change carried | The controllers run on it. `verify` compares it if the model changed. |
| The buffers that a restore makes of its state | The planning machine makes them, like the programs. [The state itself is worked out twice](bugs/r-backup-ends-in-a-wrong-state.md). |
| A checkpoint without an endorsement, in a salvage that has lost inputs before it | It is the only state that is left. |
| The properties' own memories at the end of an earlier release's plan | They reach no controller, and the other source is a replay of all earlier plans. `verify` makes that replay. |
