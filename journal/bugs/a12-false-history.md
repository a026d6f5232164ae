# A12: the page's past had a false change, and metrics lacked zeros

Found by model-run outside testing of 0.4.0. This has two of A12's faults. Those of `events` are not covered here.

- `/v1/past` took the first value of each plan for a change. It now compares across plans, and across types. `tests/cluster/retyping.rs` shows it.
- `/metrics` had a zero for only four kinds of alarm. It now has one for each.

Neither has a cost.
