# New: a lock that no stream had read was freed when one did

Found by model-run outside testing. 0.4.0 has it.

One `change` rewrote a held lock and first wired it to a stream. It began free, since old state counted as lost only if an old stream had read it.

All dropped state now counts, and an equation may lose state if a stream of either model reads it. To count every equation refused 5.2% of eight ordinary edits at once.
A question still needs a new stream that depends on what is asked about. So dropping unread state beside new state on the same input takes a row. Refusals of shuffled names and orders in random models rose from 1.9% to 2.3% of 15,000, with [the rule for timers](n-recoded-timer-expires.md).

Test: `a_lock_that_no_stream_read_is_not_lost_when_one_does`.
