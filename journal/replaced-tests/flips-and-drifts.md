# Tests of bad memory and of stations that drift apart

| Test | What was wrong | What it does now |
|---|---|---|
| `verify_checks_the_state_that_was_carried_in_the_region_that_is_ahead` | Its forged model differed from a `set`'s tick on. If the change took over 8 s, `west` had passed that tick, and `verify` rightly named the earlier state. | The forged model differs from the first tick of `west` under the new plan. It expects the same one fault. |
| `chaos`, `flip-supervisor` | To excuse a `watch` that ends with its supervisor, it stopped all clients during the flips. | The clients go on, and their answers are judged. Only the end of a `watch` is excused, until the restart. |
| `chaos`, `flip-files` | Any node's damaged cell was excused, whichever file was hit. | Only the controller whose port was hit may find one. |
| The walk's client, which now follows a change by itself | Nothing. A model that did not write that edit has read it: no check is gone, and it also demands that the client follows. | |
| The walk's first seven steps | Three more steps and a link had replaced the workload that [once failed](../bugs/p-no-count-after-a-reboot-and-an-edit.md). | `all_hosts_take_up_an_edit_right_after_an_outage_and_a_reboot` has those steps, with the same draws and no link. |
