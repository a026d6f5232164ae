# H11: a wiped host counted as whole, if it had missed the last change

Found by model-run outside testing of 0.4.0. Two of a zone's hosts were wiped. The zone started all the same, said healthy, and made saved ticks anew.

A host that was down at a change has had no part in the new plan, so it may found an empty store that counts as whole. It must still have the disk that it had
then. That was judged by whether `recorders/` existed, and on a wiped host the old plan's recorder makes that within two seconds.

Each of its recorders must now have a store of the old plan that is itself whole. The standing in `disk.json` looked like a cheaper test, but is wrong both
ways: it outlives a wipe of `recorders/` alone, and it stays `later` on a host that was wiped once and has long since caught up.

It costs such a host one opening of its old stores. One that was still catching up when it went down now needs both its peers in order to follow.

Test: `a_wiped_host_that_had_missed_the_last_change_counts_as_a_lost_disk`.

That test looked for the refusal in the summary of `status`, where only the recorders' own lines have it. It seldom gets that far, and then waited in vain. It now reads all of the status.
