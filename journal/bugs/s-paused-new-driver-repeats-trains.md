# A pause of the new host's driver repeated trains in a move

Found by model-run outside testing. It came with this round's fixes, and 0.5.0 does not have it.

- **How it showed.** The `lockstep field` of a host that was to gain an input was paused for 1.3 s. Three trains passed and were latched, and `change` began. All three were latched again after it.
- **Cause.** A line is judged by the catalogue of the time at which it is read. So the lines that had waited in the pipe since before the staging were taken, and their trains counted.
  `Move`, and the mark of a source that has yet to begin, took every train of a new watch to have come after the change began.
- **Fix.** A watch that counts a train before it has had a scan of under 50 ms of age is *backdated*, which is one bit of its boot. Those two then count none of its trains. It gets a mark like any other source: at a rest, or at a break.
- **Rejected.** The driver could drop such trains. But it cannot tell an input that moves from one that the change adds, whose trains no other driver has seen. A new ledger still counts them.
- **Cost.** Until such a driver has its mark, a train that it alone sees is not latched. It vouches for nothing until then.
- **Tests.** `old_trains_in_the_pipe_of_a_new_driver_that_runs_on_during_the_change_are_not_repeated`, and the same for after the change.
