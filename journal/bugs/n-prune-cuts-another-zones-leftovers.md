# New: a prune of one zone and a later merge lost another zone's outputs

Found by model-run outside testing. 0.4.0 lost the same outputs, as [pruned ones](h5-prune-mark-spreads.md).

- **How it showed.** Two zones were changed to one and back to two. The first was pruned, and a change made them one again. The second zone's first outputs were then only on its
  retired hosts, and `export`, `verify` and `backup` failed.
- **Cause.** The first zone's shelves still had the second's chain. A prune cut every file there, while clients count it only for the chains that the zone keeps. The last change took the files that were there as fetched.
  The copies that an abandoned change leaves were open to the same.
- **Fix.** A prune walks the chains that the store keeps. It cuts those, and any other volume whose outputs and ticks all lie within one of them.
- **Wrong guess.** Cutting only the chains themselves freed too little, and two tests failed: recorders that seal at once leave volumes beside the chain.
- **Cost.** Only `--keep` frees such leftovers.
- **Test.** `a_prune_spares_a_chain_that_a_change_has_given_to_another_zone` failed before.
- **Leftovers that 0.4.0 had cut** stayed cut at first, since mending them seemed to need a read of all history at each change. It does not: a pruned file ends in a 16-byte mark.
  A change now reads that much of each file while the old plan runs, and replaces the pruned volumes of the chains that it hands over, newest first, until it meets the sources' own prune.
  A binary search for the last cut volume would read less, but is wrong: a volume that holds only a lagging stream's ticks can be cut after a whole one.
  `a_fetch_mends_cut_volumes_that_its_source_has_whole` failed before.
  A real merge of zones, with nine cut leftovers put on the remaining hosts, lost the outputs on `18f93c1f` and keeps them now.
