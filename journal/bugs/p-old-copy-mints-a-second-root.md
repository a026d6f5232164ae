# A copy of `bundles` from 0.5.0 made a second root

Found by model-run outside testing, as a cost of [the railway's root](../who-speaks-for-an-area.md). It is open.

- **How it shows:** An area is restored from an off-site copy of `bundles` that was taken before the upgrade. Its links stay down until its neighbours are changed from that copy.
- **Cause:** That copy has no root, so it makes one, and the neighbours know another.
- **Why it stays:** To derive the root from the secret that both copies have would let any stolen host of 0.5.0 sign an incarnation, since each has that secret. To refuse the restore would leave no way out once the newer copy is lost.
- **What was done:** `bundle --from` compares the root with the backup's, and names both remedies: `a_restore_from_a_copy_of_bundles_that_lacks_the_root_names_the_remedy`.
- **Test, expected to fail:** `the_links_of_an_area_that_is_restored_from_such_a_copy_return`.
