# H19: one old or damaged file kept a host out for good, or a deployment from beginning

Found by model-run outside testing of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| Data from before `begin` never started its recorder. | Its number was the first disk's, so nobody denied it, and `begin` never invites twice. | A greeting's answer names the zones in which the sender's controllers have committed. A disk that has not begun in such a zone counts as a later one, and is filled. |
| One flipped bit in `disk.json` ended the host at every start. | It had no checksum, and read as garbage or as another deployment's. | It has one. A damaged record gives way to that of a later disk, never of an unknown one, which `begin` could invite. |
| An old `share.bin` in a host's data. | See [H4](h4-files-not-tied-to-their-plan.md). | The host fetches its plan again. |
| A new bundle that was copied over an installed one never began. | The empty mark `started` stayed, and named no deployment. | It names the plan. An empty one counts only in a bundle of 0.4.0, and is filled in there. |
| After two `replace`s before `begin`, that exited 0 and nothing started. | It was content with one first disk anywhere. | It needs two in each zone, and otherwise says to make a new deployment. |

None of it costs anything in a sound start. A zone that has no controller, or whose controllers' hosts have all lost their notes, cannot vouch for the first case.

Tests: `service/files/copies.rs`, and for the old share `service/files/strays.rs`.
