# New: a restored host's bundle keeps the history for good

Found by model-run outside testing. 0.4.0 has it too.

- **How it shows.** After `bundle --from`, each recorder's bundle has its zone's history in `volumes`. The recorder copies that into its data. `--keep` and `prune` free only the copy. No value is lost or wrong.
- **Cause.** A host only reads the bundle's shelf.
- **Fix.** With `--keep`, the supervisor deletes the bundle's volumes below the lowest floor of its recorders' zones. Two recorders of each zone must answer, so one faulty recorder deletes nothing. The checker's floor, which
  former disks go by, was no option: under a first plan, a host need not know the first zone's hosts.
- **Rejected.** To delete the copy as soon as the recorder has its own would serve `prune` too. But it would delete ticks that nobody has asked to drop, and perhaps the last copy outside the deployment.
- **What stays.** A bundle that is still in `bundles` keeps its copy, since an abandoned restore begins again from there. So do a read-only bundle, and the bundle of a host from which a change has taken all recorders.
- **`prune` (K34).** It prunes the bundle's shelf up to the least tick of the host's recorders. A mark on that shelf is read as a prune of 0.4.0, so it puts the earlier mark back. If it is cut short, the mark that stays says no more than it has done to each recorder.
- **Test.** `old_ticks_go_from_the_bundle_of_a_restored_host_too`, and `a_prune_frees_the_copy_in_the_bundle_of_a_restored_host_too`. Both also wipe the host afterwards.
