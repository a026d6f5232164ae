# Healing lost datagrams

## Problem

A cell holds only its latest value, so it is tempting to let the next write repair a loss. But on a
cycle the writer is waiting for the reader, and there is no next write. And in a tight group every
tick waits for the unluckiest datagram: with 16 hosts all talking to each other, some 400 go out in
a tick, so at 1% loss most ticks have a loss in them.

## Experiment

Real media on real port files, joined by a seeded network in virtual time. 32 stand-in controllers
on 16 segments, each needing every other's last tick; 50 Hz, 3 ms of jitter, a 2 ms refresh; 20 s
from a cold start, one seed. "Bursts" lose all that one refresh sends to one peer. Figures are ticks
a second of the slowest controller. With no loss, every design gives 40.65 at a 4 ms round trip and
30.85 at 20 ms.

    cargo test -p node --test medium rates_under_loss -- --ignored --nocapture

| Design | 1% | 5% | 1% in bursts | 1%, 20 ms | datagrams sent at 1% |
|---|---|---|---|---|---|
| everything again every 100 ms | 25.85 | 13.55 | 25.85 | 18.95 | 18,693 |
| receipts, and resend what they miss | 28.50 | 17.90 | 28.50 | 19.15 | 17,910 |
| + repeat at the next refresh, on a link that has seen loss (`d820f6c`) | 38.90 | 35.60 | 38.90 | 28.55 | 43,873 |
| + a twin at once, on a link that has seen loss | 39.05 | 35.65 | 28.65 | 28.40 | 45,021 |
| + a twin at once, on all links once any has seen loss (`1137548`) | 40.35 | 36.35 | 28.35 | 30.15 | 48,361 |
| **+ repeat at the next refresh, on all links once any has seen loss** | 40.35 | 35.50 | 40.35 | 30.40 | 46,422 |

The first two rows are the repeating design with parts switched off. Datagrams are one medium's; it
sends 23,947 with no loss.

## What happened

Receipts alone are hardly better than blind resending. The last datagram before a stall has nothing
behind it to reveal the gap, so it waits for the 40 ms heartbeat.

The first design built added repeats, and failed its test, which asks for 40 Hz. The wrong guess was
that the repeat's 2 ms was to blame, so twins were built: the same cells again, at once. They gained
0.15 Hz. The real cost was that each of 240 links had to suffer an unprotected loss of its own before
it began to repeat. Once a loss on any link warns all of a medium's links, both designs come within
1% of the lossless rate.

Repeats won because a full queue or a noisy moment loses neighbouring packets, and takes a twin
with its original.

## Price

A clean network pays nothing but 25 heartbeats a second on an idle link. A lossy one carries about
twice the datagrams, on all of that medium's links, until 10 s after the last sign of loss. A peer's
restart looks like loss too. If the loss is congestion, repeats would feed it, so they go only after
all new cells, and only within the first four datagrams of a refresh.

There is no timeout and no estimate of the round trip: a datagram counts as lost when a receipt for
a later one leaves it out. Reordering therefore causes needless resends, which are harmless.
