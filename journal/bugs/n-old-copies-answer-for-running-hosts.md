# New: old copies in `bundles` answered for a railway that ran

Found by model-run outside testing. 0.4.0 has it too.

A stopped deployment was gathered, and started again. `stop --dir bundles` then said that it had already stopped, and `backup` wrote only the copies' ticks. Both exited 0, and `bundle --from` would have
gone on from them. Only the copies' locks had been looked at.

Whoever opens `bundles` now first asks every host. If any answers, it is a client of the running deployment, and `bundle --from` refuses. `stop` never goes by the copies, and exits 1 if hosts do not answer.

Reading copies takes 5 s longer if a host's address is silent. If no host can be reached, nothing can show that the copies are old, and they are read. Bundles of 0.3.0 or earlier ask nobody.

Test: `old_copies_do_not_answer_for_hosts_that_run`, in `lockstep/tests/service/files/gathered.rs`.

## What the fix broke

Outside testing found both.

- A host whose addition was given up still waits after `stop`. It was asked as a hint, and answered, so the gathered copies were not read. A host that is not in the plan now counts only if it has another plan,
  and the one that counts is named. Test: `an_added_host_that_was_given_up_and_still_waits_does_not_hide_a_stopped_deployment`, in `additions.rs`.
- `status --dir bundles` took 5 s if one host was silent and no other answered. Hosts are now asked only if there are copies to read. With copies the wait stays, since a shorter one would take a far host that runs for one that is off.
  Test: `status_of_the_bundles_does_not_wait_for_a_silent_host`.
