# `upgrade` took a sound recorder from a zone with a slow or hung disk

Found by model-run outside testing.

- **How it showed.** With each fsync of one recorder delayed by 700 ms, all lamps fell. A host's own check also counted a recorder whose disk hung.
- **Cause.** A single disk was a fault only from 2 s on. The host went by whether a recorder had ever served.
- **Fix.** The host asks each recorder for its own phase and time of commit. It and the command use one rule for a disk that the zone cannot wait for. A zone whose disks are equally slow loses nothing by a restart, and is upgraded.
- **Test.** `one_slow_disk_leaves_an_upgrade_no_margin_and_equally_slow_disks_lose_nothing_by_it`.
- **Cost.** `status` still calls such a zone healthy, since no stream is slow.
