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
- **Still open.** Leftovers that an earlier version has cut stay cut, so a merge may keep only those. Mending them would have each change read all history, and was not tried.
  `a_fetch_mends_cut_volumes_that_its_source_has_whole` is expected to fail.
