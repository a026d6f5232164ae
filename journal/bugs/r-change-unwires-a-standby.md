# A change moved a wired standby to a host with no drivers

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** After a repair, an unrelated `change` with the same deployment file put a standby on the spare. At its leader's death the lamp stayed out.
- **Cause.** Each change shared the standbys out anew. A spare with a recorder counts as any other host, and has no guests, so it was preferred. A host that was added could have the same effect.
- **Fix.** A host's standbys stay where its wired controllers have their other instances, unless the file names another host, or that one is gone, a spare or now in the same domain.
- **Test.** The end of `a_repair_waits_for_hosts_that_are_out_of_reach_and_leaves_a_wired_controller_to_its_hosts`.
- **Cost.** An added host takes no wired standbys off the others until the file says so.
