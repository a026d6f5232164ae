# `check-areas` and `check-trains` found violations on an overloaded machine

Found while we tried short runs of both for CI. It is open, and we do not know whether the product or the judges are wrong.

- **How it showed.** A storm, an outage and a trial of trains ran side by side on eight cores that builds shared, with a nearly full disk. The first time, all three passed. The second time, `check-areas` judged ten valid link values to be 389 to 450 ms old, against limits of up to 392.
  `check-trains` found three trains missed or merged, and three repeated or invented some 30 s after a troubled move had begun.
- **A lead for the links.** The judge dates a link's latch by the reader's stamp of the same tick, or by when that tick was stored. A trunk is a scan of its own, and may latch a tick before the stamp does. So neither time is sure to come before the latch. This would also explain the earlier 391 ms against 387, but nothing has proved it.
- **A lead for the trains.** The losses may be [K9's](k9-slow-scans.md). The repeats have no explanation.
- **To try.** Give the judge a time that is known to precede the latch, and overload both trials again.
