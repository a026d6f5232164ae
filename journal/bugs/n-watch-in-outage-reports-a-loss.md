# New: a `watch` that began in an outage reported a lost volume

Model-run outside testing found it in the fix for a stream that has moved to a zone that is pruned further.

That fix asked the whole zone where a stream begins, in place of asking one recorder what is pruned. With two recorders down it learnt nothing, read a pruned volume of an earlier plan, and exited 1 with
"every copy of volume ... is missing or damaged". It now asks one recorder first: `a_watch_that_begins_in_an_outage_reads_no_pruned_volume`.

With all three down it still said so, or printed pruned ticks whose volume was still there. A watch from the oldest tick now reports a stall until some recorder answers: `a_watch_that_begins_while_no_recorder_answers_reads_no_pruned_volume`.
Model-run outside testing found the cost: it waits also if nothing is pruned, where it had printed the earlier plans' ticks. We thought that only a recorder could tell the two apart.
But a prune leaves a mark on the shelf, and the supervisor that serves the volumes can read it. So such a watch now asks the recorders' hosts whether they keep all ticks, and reads on if some host of each zone says so and none
denies it: `a_watch_prints_an_earlier_plans_ticks_while_no_recorder_answers_if_nothing_is_pruned`.

With a prune or `--keep` it still waited (K32), since a mark may be of another history, and the floor is in the chain. But the store's checkpoint file has both the lineage and the chain's head. So the supervisor now reads that file, and says what its recorder would:
`a_watch_prints_what_a_prune_has_left_of_an_earlier_plan_while_no_recorder_answers`, and `a_watch_prints_an_earlier_plan_from_the_floor_while_no_recorder_answers`. The watch waits only if no disk of some zone tells.

Any other reads on, since to wait would hold up the streams of zones that run. So it may print saved ticks that are pruned but not yet deleted. At a volume that is missing, it asks again what is pruned or dropped,
and stalls until it knows. Only if that explains nothing is the volume lost: `a_watch_from_a_pruned_tick_reports_no_loss_in_an_outage`.

The first `stalled` event may take 10 or 15 s, since two or three questions time out before it.

## With `--latest` or a time

Such a watch exited 1 after 5 s. It now asks until the zone answers, and says so once on stderr, since a `stalled` event needs a tick. `/v1/values` still gives 503.
Test: `a_watch_that_must_ask_where_to_begin_waits_out_an_outage`.

Model-run outside testing found that it then outlived a deployment's `stop` for ever, since nothing listened for the hosts' farewells yet. It now listens before it first asks, and exits 1 when the run is over.
That costs one more connection to each host of its zones, until it has begun. Test: `a_stop_ends_a_watch_that_has_yet_to_learn_where_to_begin`.
