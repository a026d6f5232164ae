# New, and open: `run` sets all three true disks aside

Found by model-run outside testing of [D3's fix](d3-data-from-an-undone-change.md), which caused it.

A run's own files were put back from a copy that was older than a change and had been started once, while the recorders' disks were the true ones. That is no covered fault. `run` took all three disks for those of an undone
change, moved them to `abandoned-1`, and refused to start. Nothing was deleted, but its message said that they may be. It now says to keep them until all is healthy.

`sift` in `deploy/src/abandoned.rs` trusts the list of starts against any number of disks. It should set none aside unless two of the zone remain. That has not been tried, and there is no test yet.
