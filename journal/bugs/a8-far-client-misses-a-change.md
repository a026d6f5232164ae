# A8: a far client never learnt of a change, and one silent host delayed clients

Found by model-run outside testing of 0.4.0. [The reader's bundle](a8-reader-loses-the-deployment.md) is A8's third fault.

Over a link with a round trip of 100 ms, a `watch` stalled for good at a change. Only the question for replaced hosts fetches a later plan, and each host had 250 ms
for TCP, TLS and that question. A connection that was not ready by then was dropped, so every try began from nothing.

The rounds that follow the first, which no command waits for, now allow 2 s. `tests/cluster/far.rs` shows it. While hosts are silent, a client that stays on may hear of a
replacement up to 2 s later than before.

## A silent host

A client asked for a volume from one keeper after another, with 5 s for each. So with the first one paused, the first `status` from a bundle that had missed a change took 5.5 s.

The next keeper is now asked too after 50 ms, and twice what the last answer took to begin. Only the first to answer is read. A fixed wait would have had three hosts begin
to send each volume over a slow link. If a host that keeps none of it tells of a later plan, the client first sees whether any keeper answers, and otherwise goes on without it.

Cost: on a link with a long round trip, the first volume is asked of all three. `tests/service/away.rs` shows it, with one, two and three keepers paused.

## A far `status`

A `status` over a link with a round trip of 100 ms ended before the second round, and said that hosts do not answer. Its own survey waits longer than the first round, and so does hear
that the hosts run another plan. It now fetches that plan and surveys again. The test in `tests/cluster/far.rs` leaves the first round out, since a real delay would have to fall between 250 and 400 ms.

That fix first asked all keepers again, with the patience of `replace`. With all three paused, `status` then took over 4 s, and `a_bundle_that_has_missed_a_change_does_not_wait_for_silent_hosts` failed.
It now asks only hosts that have just answered with another plan.

At a round trip of 200 ms, made with a delaying tunnel, `status` said that no host answers: a new connection takes three round trips, and a survey waited 400 ms. A longer fixed wait would slow every `status`
that meets a frozen host. So the dialler notes how long each TCP handshake takes, and a survey waits for three such round trips. Beyond 400 ms no handshake ends in time, and that looks like hosts which are off.

To wait longer whenever no handshake has ended would break the promise of an answer within a second, just when every host is off. Opening a bundle takes up to 500 ms of that second, so there is no room for a satellite's 600 ms.
The user knows the distance, so `status` and `why` take it as `--round-trip-ms`.
