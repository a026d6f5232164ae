# `check-areas` and `check-trains` found violations on an overloaded machine

Found while we tried short runs of both for CI. It is open.

- **How it showed.** A storm, an outage and a trial of trains ran side by side on eight cores that builds shared, with a nearly full disk. The first time, all three passed. The second time, `check-areas` judged ten valid link values to be 389 to 450 ms old, against limits of up to 392.
  `check-trains` found three trains missed or merged, and three repeated or invented some 30 s after a troubled move had begun.
- **The judge of links is unsound.** It dates a link's latch by the reader's stamp of the same tick, or by when that tick was stored. A trunk is a scan of its own, and the record shows it ahead of the stamp: one tick was stored 46 ms before its stamp was made. We traced two stretches, in each of which a commit took over 250 ms. At the 20 ms of the ticks before them, their values were within the limit at their latch. That would also explain the earlier 391 ms against 387. We did not trace the other stretches.
- **The trains are traced.** The repeats were [a bug in moves](s-move-repeats-what-each-old-driver-missed.md). The misses were [stated limits that the judge did not know](../replaced-tests/judge-of-trains.md).
- **To try.** Give the judge a time that is known to precede the latch, and overload both trials again.
