# A pause of the new host's driver repeated trains in a move

Found by model-run outside testing. It came with this round's fixes, and 0.5.0 does not have it.

- **How it showed.** The `lockstep field` of a host that was to gain an input was paused for 1.3 s. Three trains passed and were latched, and `change` began. All three were latched again after it.
- **Cause.** A line is judged by the catalogue of the time at which it is read. So the lines that had waited in the pipe since before the staging were taken, and their trains counted.
  `Move`, and the mark of a source that has yet to begin, took every train of a new watch to have come after the change began.
- **Fix.** A watch that counts a train before it has had a scan of under 50 ms of age is *backdated*, which is one bit of its boot. Those two then count none of its trains. It gets a mark like any other source: at a rest, or at a break.
- **Rejected.** The driver could drop such trains. But it cannot tell an input that moves from one that the change adds, whose trains no other driver has seen.
- **Cost.** Until such a driver has its mark, a train that it alone sees is not latched. It vouches for nothing until then.
- **Tests.** `old_trains_in_the_pipe_of_a_new_driver_that_runs_on_during_the_change_are_not_repeated`, and the same for after the change.

## That fix lost trains

Model-run outside testing found that an input's only driver lost the trains of its backlog: at a run's start, for an added input, and after a move. A new ledger has the same mark as a move, and counts a whole watch only until its first tick.

- **Fix.** There are two marks for a source that has yet to begin. Only the one beside another source, which stays or has been met, passes over a backdated count.
- **The same repeat elsewhere.** A first safe value begins a new ledger, and a paused standby's driver repeated its pipe there. An input of a pair that already had drivers now gets the wary marks. A scan that is only shown again no longer passes for a young one.
- **Tests.** `the_trains_of_a_backlog_count_unless_another_source_has_kept_watch` and `a_watch_that_begins_with_the_scan_from_before_a_pause_is_backdated_by_its_backlog`.

## What is left

A lone new driver that is paused from before the staging until after the change cannot date its lines. Their trains may be from before the change, and latched, or from after it, and seen by nobody else.
We built both answers. One repeats trains and the other loses them, so it now counts them all. `a_lone_new_source_repeats_no_train_of_a_backlog_from_before_the_move` is expected to fail.

## The other source may have no driver

A model's reading of the second fix found that it took any other source for one that had kept watch. Nothing here was run with real processes.

- **In a move.** A kept instance with no driver, or a dead one, gave the only real driver the wary mark. A unit test counted 0 of a backlog's 4 trains.
  Now the kept source must have had a scan of at most 500 ms of age when `change` last heard it. The test is `the_trains_of_a_backlog_count_beside_a_kept_source_with_no_driver_or_a_dead_one`. The cost is that such a driver may repeat its pipe, as a lone one does.
- **At a first safe value.** Both sources of a pair got the wary mark, even if only one was wired, or both were paused. `change` hears no source of such an input, so it cannot tell.
  That rule is undone, since a lost train is worse than a repeat. The repeat of 0.5.0 was back until the last section's fix.
- **Left open then.** The kept driver may die after it was last heard. And an unheard source's mark begins at the lowest total of the old sources, which a long dead one holds down, with either kind of mark.

Model-run outside testing then showed one of the open losses on real processes. A change added a standby whose driver was paused, the kept driver died, and four trains gave one pulse. `4187ddea` does the same, but the code just before this fix latched all four.

## The leader decides

The wrong guess behind all three fixes was that `change` can know whether another source will keep watch. Only the leader learns that, and later.

- **A break ends the wary mark.** The leader makes it a plain one, and counts the backlog, before it marks any source anew. A break in the old plan, during the change, gives the plain mark at once.
- **The mark's total** is now the old total, less the most that any old source has counted since the first round. A dead source counts nothing, so it no longer holds the mark down, and a break or a dead host no longer leaves the new source with no mark.
  That is only for a source that `change` has never heard. One that it has heard would repeat the trains of an old host that counts on but does not answer.
- **Rejected on paper.** The highest total of the old sources is too high if one of them has missed a train during the move. The lowest of the live ones gives no mark after a break. Taking off the sum of their counts loses the trains that both have counted.
- **A first safe value** has the wary marks again. Both reasons for undoing them are gone: the first live source of a new ledger counts its whole watch, and with none there is a break.
- **Cost.** After a break, the whole pipe is latched, with any trains from before the change. Trains from during the change are repeated too if no one boot of an old driver has counted them all. At a first safe value, a train that only the paused driver has seen is passed over while the other vouches, as for a returning driver.
- **Tests.** `the_trains_of_a_backlog_count_*` and `a_first_safe_value_*` in `moves.rs`. Two of those replace tests that were expected to fail, and that asked a mark for its tally with no leader, so that no death or pair was in their histories.

These are the pulses on real processes, with the driver paused from before the change until after it:

| History | Trains | Before | After |
|---|---|---|---|
| A standby is added, and the kept driver lives. | 4 | 4 | 4 |
| The kept driver dies after the change. | 4 | 1 | 4 |
| It dies during the change. | 4 | 1 | 5, with the break's own |
| The input moves, and one old driver died five trains earlier. | 9 | 6 | 9 |
| The input moves from a dead host. | 4 | 1 | 4 |
| A first safe value, and the other driver lives. | 4 | 8 | 4 |
| A first safe value, and the other driver dies. | 4 | 4 | 4 |

All of this has since been [replaced by timed scans, and by moves that keep a source](../timed-scans.md).
