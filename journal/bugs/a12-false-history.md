# A12: events and the page's past were false or missing

Found by model-run outside testing of 0.4.0.

| What happened | Cause | Fix |
|---|---|---|
| A machine that was frozen with its supervisor left no stall. | A stall was counted in looks and in triggers, and there were neither. | An instance reports its last second or more without a trigger. |
| A takeover from a frozen host was blamed on the recorders once that was back. So was one after a driver's end. | Its supervisor had lived on and seen no fault, and nothing else was known. | On losing its log, an instance notes whether it has just stood still, or lacks a driver that the other has. The second is the new cause `no_driver`. |
| The page's past showed a stream's old value through a model that lacked it. | `/v1/past` had only changes. | It has `gaps` too. |
| It listed a change at the start of each plan. | Values were compared within a plan. | They are compared across plans and types. |
| `/metrics` had a zero for only four kinds of alarm. | | It has one for each. |

A late look of the supervisor is no evidence of a stall, since it may have been paused alone. A machine whose clock stands still with it, as some virtual ones' do, still leaves none:
only the hosts that wait on it list theirs. After a lapse of a whole lease an instance's drivers seem to be gone, so the lapse is then taken for the cause.

Cost: a few comparisons at each trigger, which I did not time.

Tests: `tests/cluster/events.rs`, `tests/field/events.rs`, `tests/cluster/retyping.rs`, `tests/cluster/console.rs` for the zeros, and `web/test/truth.test.js`.
