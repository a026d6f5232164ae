# A12: the page's past had a false change, and metrics lacked zeros

Found by model-run outside testing of 0.4.0. This has two of A12's faults. Those of `events` are still open, and I had no fix to try:
a machine that was frozen with its supervisor leaves no stall, and a takeover after a driver's end or a frozen host is blamed on the recorders. Each needs a
fact that no report has yet, and guessing it from a late look would list stalls that never were. Nor did I look at the page's old value of a dropped stream.

- `/v1/past` took the first value of each plan for a change. It now compares across plans, and across types. `tests/cluster/retyping.rs` shows it.
- `/metrics` had a zero for only four kinds of alarm. It now has one for each.

Neither has a cost.
