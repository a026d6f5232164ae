# A8: a far client never learnt of a change, and one silent host delayed clients

Found by model-run outside testing of 0.4.0. [The reader's bundle](a8-reader-loses-the-deployment.md) is A8's third fault.

Over a link with a round trip of 100 ms, a `watch` stalled for good at a change. Only the question for replaced hosts fetches a later plan, and each host had 250 ms
for TCP, TLS and that question. A connection that was not ready by then was dropped, so every try began from nothing.

The rounds that follow the first, which no command waits for, now allow 2 s. `tests/cluster/far.rs` shows it. While hosts are silent, a client that stays on may hear of a
replacement up to 2 s later than before.

## Still open

- A `status` over such a link ends before the second round. It says that hosts do not answer until a `watch`, an `export` or a console has run on that bundle.
- A client asks for a volume from one keeper after another, with 5 s for each. So with the first one paused, the first `status` from a bundle that has missed a change takes
  5.5 s. `watch --latest` took 10 s, and takes 0.3 s since [prune marks](h5-prune-mark-spreads.md) are no longer asked for that way. The fix would be to ask all keepers at once
  which has the volume. I had no time to try it.
