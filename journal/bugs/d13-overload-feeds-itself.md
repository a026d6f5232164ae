# D13: one burst on a busy link began an overload that fed itself

Found by model-run outside testing of 0.4.0.

## How it showed

Calm running took 1.1 of a link's 1.8 Mbit/s, and `plan` predicted 49.1 Hz. About every 22 s a recorder sent a peer 70 kB, which filled the link's queue once. The rate then fell to 10 Hz for
tens of seconds, and was 31 and 32 Hz over 100 s.

## Cause

A cell shows all that has not been acknowledged, and is written at every trigger. So a longer round trip makes each cell longer, and that keeps the queue full. A full queue also loses
datagrams, at which the medium sent every cell twice.

## Fix

Only a cell's latest value matters, so a medium can send less often and lose nothing. With a pause of `p` between sendings and a queue of `q`, each row is sent about `(r + q) / p + 1` times, where `r` is
the empty round trip. So `p = q` sends less than calm running does, for any queue over a tick. A link takes `q` for the least of its last three round trips, less the quickest of the last minute.
It needs no rate and no window, and ends at the first quick round trip. For 10 s after a queue, loss is no reason to repeat.

| Version | Hz on two limited deployments | Beside them, with no limit |
|---|---|---|
| Before | 32.2, 31.3 | 49.9 |
| With the pause | 44.9, 45.5 | 49.9 |
| And no repeats, and the lower threshold after a queue | 47.9, 47.7 | 50.0 |

Each row is one run of 100 s, on a shared machine.

A relayed route's packers can add up to 120 ms by themselves, so a smaller delay counts only after a loss. That was too little: a deep queue loses nothing, and settled just under 120 ms,
at 46 Hz in the test. So a queue now warns as a loss does.

We did not pace the transfer, since any other traffic can fill the queue too. Refusing the plan would have needed a margin that nobody can name.

## Cost

While a queue stands, values take twice its delay, up to 200 ms more, which can cause a takeover. A route that becomes slower for good passes for a queue for up to a minute, if by over 120 ms or with loss.

## Test

`crates/host/node/tests/medium/crowding.rs`, which stayed at 25 Hz behind a queue of 200 ms.
