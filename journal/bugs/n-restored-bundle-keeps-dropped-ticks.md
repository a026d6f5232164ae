# New: a restored host's bundle keeps the history for good

Found by model-run outside testing. It is open, and 0.4.0 has it too.

- **How it shows.** After `bundle --from`, each recorder's bundle has its zone's history in `volumes`. The recorder copies that into its data. `--keep` and `prune` free only the copy. No value is lost or wrong.
- **Cause.** A host only reads the bundle's shelf.
- **Why it is open.** No fix was tried. A bundle may be read-only, and a host may run on the original in `bundles`, from which an abandoned restore begins again. If the backup is gone, that is the last copy.
- **Test.** `old_ticks_go_from_the_bundle_of_a_restored_host_too` is expected to fail.
