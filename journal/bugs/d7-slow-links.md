# D7: recovery never ended on a slow link

Found by model-run outside testing of 0.4.0.

A recorder on a link of 2 Mbit/s never caught up with a controller that has a large snapshot. On links of 5 Mbit/s, an audit
that had to replay never ended.

Each needs one long reply. A request between recorders had 2 s in all, and nothing of a reply that was cut off was kept. The asker
also repeated its question meanwhile, so up to eight copies shared the link. A piece of a volume had 5 s in the same way.

Those limits are now on silence. While a long reply is arriving from a recorder, no other fetch or examination is sent to it. A peer that
trickles can therefore hold one request for as long as it goes on.

`net/tests/slow_replies.rs` tests the limit on silence. It came with the call that it tests, so it never ran against the old code.
The holding back of repeats has no test in the project, since it takes a shaped link. The two outside scripts for these cases, which have one,
each held in one run.

## A very large state

With six controllers of 280,000 variables each, the first era never opened on a loaded machine. Each question for a promise had the recorder build an engine for every log again, on its one thread. The question is
repeated five times a second, and an answer counts only for 0.7 s. The opener's count over all logs was repeated in the same way, once another had overtaken it.

A recorder now keeps each summary until that log changes or it serves again, and an opener keeps each count as it kept each replay. So an opening that times out loses no work, and the next one is quick.
Longer time-outs would have helped only up to some size.

`an_era_opens_although_summaries_and_counts_take_longer_than_anybody_waits`, in `quorum`, is stuck if either is not kept.
