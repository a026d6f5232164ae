# Tests that judged the machine

Each failed in [a loop on crowded cores](../intermittent-tests.md).

| Test | What it assumed | Change |
|---|---|---|
| The two walks of `service` | That `status` answers within five seconds. All three stations had gained 252 ticks or more when it did, and the test took that for a station that had waited. | The gains are counted from the saved times, at the moment when the last station had 60 ticks. The limit is the same. |
| Eight tests of `cluster` that call `await_standstill` | That streams which stand for 600 ms do so for the test's fault. The machine's disk had stalled, and `status` rightly named that too. Two statuses without counts were also equal. | The helper takes no status that lacks a count or names a slow disk or a lost quorum. What each test asserts is the same. |
| `a_machine_that_stood_still_with_its_supervisor_…` | That the supervisor has looked within 700 ms before the freeze. The manual promises a date from its last look, whenever that was. | None, but it runs in the part of CI that has the machine to itself. |

A second reader found all three as strict. No caller of that helper takes a quorum away itself.
