# The test of a fault during an upgrade has a limit of one second

`a_host_that_falls_silent_while_another_restarts_stalls_no_stream_for_a_second` was written as a test that is expected to fail. Once [K40](../bugs/k40-fault-during-an-upgrade.md) was fixed, it passed 18 times of 18 with six copies
on four busy cores, and 15 of 30 with ten copies. Those gaps were 1.1 to 3.6 s, where the third host was frozen for 6 s. The gap has a host's whole start in it, so the limit also timed the machine.

For a while any one trial of 20 could pass it. A second reader found that a late freeze could then hide a fixed wait. Now the new binary starts only once the other host is frozen, and a thread measures, during that start, how much longer than a second the machine takes to give it one.

| | At first | Now |
|---|---|---|
| The zone waits for the frozen host | It fails by the gap of 6 s. | It fails in any trial, since the host is thawed only once streams have moved. |
| The start always waits 2 s | It fails, unless the freeze is late. | It fails, since no trial has a gap under 1 s. |
| The start sometimes waits, on a machine with time to spare | That trial fails. | That trial fails. |
| A busy machine starts the host slowly | It fails. | The trial is made again, if the excess is under twice the time that the thread has lost. |

The fault, its length and the limit are the same.
