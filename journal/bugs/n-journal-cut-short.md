# New: a damaged journal could pass for a shorter one

Found by a model-run review of [the journal's format](../commits-of-one-page.md), before any release had that format. By reading, `18f93c1f` takes a cut file for a short one too.

| How it showed | Cause | Fix |
|---|---|---|
| A file that was cut short opened without its last commits. | The file's end counted as a torn write. | A record always has a page behind it, so that is damage. |
| With a flipped bit in each of the last two records, the last was dropped. | A start mended one record and looked no further. | It looks behind a mended record. |
| A record was replayed with wrong bytes. | Its stream's start was damaged, before the checkpoint, and its place fitted the stream before. | A record gives the distance to the last of its stream. |
| After a failed fsync, a later start set a sound store aside. | Blank pages that were only in the kernel's cache counted as written. | They are written again before use. |

Each has a test that failed before, in `recorder/tests`: two in `disk/journal.rs`, and one each in `disk/last_record.rs` and `power_cuts.rs`.
