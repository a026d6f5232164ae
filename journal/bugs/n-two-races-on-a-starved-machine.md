# New: a false gap in `events`, and a `restart` that missed a moved host

Both showed once in the project's own tests, at a load of 300 to 500 on 32 cores.

## A false gap

- **How it showed.** A host was killed just after it had written down its start. After its next start, `events` said that its data had been moved or put back, and exited 1.
- **Cause**, by reading. The host wrote a new page first, and then named it in `own-page`. Killed between the two, it looked for its last observation on the page before.
- **Fix.** It names the page first, beside the page before. Its last observation is on the later of the two that has any.
- **Test.** `a_host_that_dies_at_any_step_of_beginning_a_page_finds_its_last_observation`.

## A moved host

- **How it showed.** `restart`, on a bundle that had not heard of a replacement, failed at the old address.
- **Cause.** A client gives the hosts 250 ms to tell of moves, and then goes on. `set` tries again as news arrives, but `restart` tried once.
- **Fix.** If it cannot connect, it asks all hosts with recorders for up to 2 s, and tries once more.
- **Test.** `set_and_restart_find_a_moved_host_from_a_client_bundle_that_never_heard_of_it` now pauses the other hosts at first.
