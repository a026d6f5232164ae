# New: a `watch` that began in an outage reported a lost volume

Model-run outside testing found it in the fix for a stream that has moved to a zone that is pruned further.

That fix asked the whole zone where a stream begins, in place of asking one recorder what is pruned. With two recorders down it learnt nothing, read a pruned volume of an earlier plan, and exited 1 with
"every copy of volume ... is missing or damaged". It now asks one recorder first: `a_watch_that_begins_in_an_outage_reads_no_pruned_volume`.

With all three down it still says so, as it did before that fix. It should wait and ask again, which was not tried. `nor_if_no_recorder_answers` is expected to fail.
