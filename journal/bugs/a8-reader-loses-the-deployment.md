# A8: `bundles/reader` lost the deployment once every host had been replaced

Found by model-run outside testing of 0.4.0. `replace` told only `bundles/client` of the new address. A reader learns of a move from a host that it knows, so one that
was not used until all had moved never found any.

`replace` now leaves it [hints](d4-bundles-left-behind-by-a-change.md). Writing the address into its directory would cut it off from an old machine that still runs.

Test: `the_readers_bundle_finds_hosts_that_have_all_moved_while_it_was_not_used`.
