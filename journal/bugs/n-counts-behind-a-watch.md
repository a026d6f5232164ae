# New: `status`, `export`, `replay` and `backup` had fewer ticks than a `watch` had shown

Model-run outside testing saw `status` two ticks behind a `watch`, four times. With datagrams cut so that one recorder alone hears both receipts, `status` gave 2 after a `watch` had shown 34 ticks.

## Cause

A `watch` shows what any one recorder knows to be committed. [The fix for falling counts](a5-counts-fall.md) gave the count that two recorders knew of, which never falls, but may be behind that.
And while the one that knew was down, the other two agreed on a lower count, which `export`, `replay` and `backup` took for the end.

## Fix

Each recorder now also says how many ticks it has *stored*, committed or not.

- With three answers, the furthest is the count. No recorder's own count falls, so that covers all that any has shown.
- With two, every commit is on one of their disks. So a reader asks again until one of them has committed as much as either had stored. After 400 ms `status` gives null, and after 5 s the others fail,
  unless `--to` leaves those ticks out.

Such a count cannot fall either, so the rule that two must have reached it is gone. To take the furthest answer and no more would have been right only while all three answer.

## Cost

A recorder decodes its unsettled entries for each status. While one recorder is away, a count waits for one commit, and there is none while the other two hold ticks that they cannot commit.
`backup` asks each zone once more. `export` no longer fails while one of three knows of more than the others.

Tests: `lockstep/tests/cluster/counts.rs`. The two older ones compared a count only with earlier counts, and now compare all four readers with a `watch`.
