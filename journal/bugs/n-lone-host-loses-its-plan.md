# New: a deployment of one host could not start if `opening.bin` or `settings.json` was damaged after a change

Found by reading, in model-run outside testing during the fixes.

- **Cause.** The plan is in the host's own volumes, but only `opening.bin` named them, and `settings.json` vouches for that. There was no neighbour to ask.
- **Fix.** `disk.json` has the succession too. It counts if `share.bin` is of that plan, so a record that is put back alone brings no change with it.
- **Test.** `a_host_with_no_neighbour_gets_its_damaged_plan_again_from_its_own_disks`, in `crates/lockstep/tests/service/files/strays.rs`.
