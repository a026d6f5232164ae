# H9: `bundle --from` went on from old data

Found by model-run outside testing of 0.4.0, in two ways. Each time hundreds of saved ticks were made again with other values.

**The runbook's own copy.** If the hosts' data had been gathered once before, `cp -rp` put the new copy in `data/data`, and the old one was read.
Any directory inside a gathered `data` that has a host's record is now refused. The manual deletes the earlier copy first, and `bundle` prints the tick from
which it goes on.

**A witness that nobody asked.** A stopped zone took the claims of what was committed only from the hosts of its recorders. In the runbook's layout those
have no controller, and so know nothing. The notes of all gathered hosts are now merged, and the manual gathers every host.

If all the copies are old together, and nothing newer is on that machine, that is a restore of an older state, and the printed tick is all that shows it.

It costs a read of two small files for each host.

Tests: `service/files/gathered.rs`.
