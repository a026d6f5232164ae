# New: drivers trusted whatever catalogue they found

Found by model-run outside testing, in three ways. 0.4.0 has them all.

| How it showed | Cause | Fix |
|---|---|---|
| One flipped bit in `field.json` made Green a lamp's safe value, and a gateway lit it on an occupied track. | The file had no checksum. The host left any that parsed and whose ports existed. | It has one. A new driver refuses the file, and the host replaces it. |
| A trial driver on a copy of a running directory made the original save Greens on an occupied track. | The copy named the same ports, but its locks were its own. | The file names its directory's inode. A copy is refused while its ports exist. |
| A gateway exited while `tar` was putting the file back. | Any failure to read a new file ended the driver. | It says so, keeps its ports, and tries again. |

[H4's fix](h4-files-not-tied-to-their-plan.md) had passed this file over, since each start writes it anew. But a driver may read it long after.

The inode is added when the file is written, and not once at the start. Otherwise a data directory that was put back under its running host would pass for a copy for good.

## Cost

A driver that starts in the 2 s before the host mends the file is refused.

## Tests

The last two in `crates/lockstep/tests/field/rejoining.rs`.
