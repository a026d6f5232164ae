# New: a restored host's bundle keeps the history for good

Found by model-run outside testing. 0.4.0 has it too. It is fixed for `--keep`.

- **How it shows.** After `bundle --from`, each recorder's bundle has its zone's history in `volumes`. The recorder copies that into its data. `--keep` and `prune` free only the copy. No value is lost or wrong.
- **Cause.** A host only reads the bundle's shelf.
- **Fix.** With `--keep`, the supervisor deletes the bundle's volumes below the lowest floor of its recorders' zones. Two recorders of each zone must answer, so one faulty recorder deletes nothing. The checker's floor, which
  former disks go by, was no option: under a first plan, a host need not know the first zone's hosts.
- **Rejected.** To delete the copy as soon as the recorder has its own would serve `prune` too. But it would delete ticks that nobody has asked to drop, and perhaps the last copy outside the deployment.
- **What stays.** A bundle that is still in `bundles` keeps its copy, since an abandoned restore begins again from there. So do a read-only bundle, and the bundle of a host from which a change has taken all recorders. `prune` leaves the
  bundle alone: a mark on that shelf is read as a prune of 0.4.0, for all of the host's zones.
- **Test.** `old_ticks_go_from_the_bundle_of_a_restored_host_too`, which also wipes the host afterwards.
