# New: old copies in `bundles` answered for a railway that ran

Found by model-run outside testing. 0.4.0 has it too.

A stopped deployment was gathered, and started again. `stop --dir bundles` then said that it had already stopped, and `backup` wrote only the copies' ticks. Both exited 0, and `bundle --from` would have
gone on from them. Only the copies' locks had been looked at.

Whoever opens `bundles` now first asks every host. If any answers, it is a client of the running deployment, and `bundle --from` refuses. `stop` never goes by the copies, and exits 1 if hosts do not answer.

Reading copies takes 5 s longer if a host's address is silent. If no host can be reached, nothing can show that the copies are old, and they are read. Bundles of 0.3.0 or earlier ask nobody.

Test: `old_copies_do_not_answer_for_hosts_that_run`, in `lockstep/tests/service/files/gathered.rs`.

## What the fix broke

Outside testing found both, and no fix has been tried. The fix stays, as the old bug gave a stale backup with exit 0. Each has a test that is expected to fail.

- A host whose addition was given up still waits after `stop`. It is asked as a hint, and answers, so the gathered copies are not read. No message names it.
- `status --dir bundles` takes 5 s if one host is silent and no other answers.
