# `check-areas` and `check-trains` found violations on an overloaded machine

Found while we tried short runs of both for CI. The judge of links has been mended since.

- **How it showed.** A storm, an outage and a trial of trains ran side by side on eight cores that builds shared, with a nearly full disk. The first time, all three passed. The second time, `check-areas` judged ten valid link values to be 389 to 450 ms old, against limits of up to 392.
  `check-trains` found three trains missed or merged, and three repeated or invented some 30 s after a troubled move had begun.
- **The judge of links is unsound.** It dates a link's latch by the reader's stamp of the same tick, or by when that tick was stored. A trunk is a scan of its own, and the record shows it ahead of the stamp: one tick was stored 46 ms before its stamp was made. We traced two stretches, in each of which a commit took over 250 ms. At the 20 ms of the ticks before them, their values were within the limit at their latch. That would also explain the earlier 391 ms against 387. We did not trace the other stretches.
- **Its fix.** A latch is now dated by the reader's last stamp that was stored strictly before it. Both are in one controller's log, so that stamp came first. The two failing records pass, with oldest values of 317 and 328 ms. In a calm storm the oldest value was 346 ms where the old judge gave 367, so soundness costs one tick. Four storms of 100 s, on two cores that builds shared, had no violation in 338,000 values.
  We did not date the latch by the age of a lamp that copies the link's flag, since the judge would then rest on the product's own ages.
- **A second fault of that judge.** It found where a restored history leaves the abandoned one by comparing rows that had the reader's stamp too. A backup may end with the trunk ahead of the stamp, and those ticks were then judged twice, as "older than the last". That came in two of two outages. Each scan is now compared by itself.
- **The trains are traced.** The repeats were [a bug in moves](s-move-repeats-what-each-old-driver-missed.md). The misses were [stated limits that the judge did not know](../replaced-tests/judge-of-trains.md).
