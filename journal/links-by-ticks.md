# A link counts by its output's ticks

## The problem

A link's values have ticks, yet its trains went through a sensor's anonymous counts. The two linkers of a pair were two sources, which had to rest for 100 ms to be aligned. So [a `switch` invented trains on a busy link](bugs/t-old-link-ages-its-report.md), and linkers that lagged each other by more than a train repeated it.

## What we built

The ledger has the output's tick up to which trains are counted. Each value from a linker says when the last 8 trains began, and since when that linker has missed nothing. The leader owes the trains after the ledger's tick, and has a break unless the linker reaches back to that tick.
It uses only its own linker, so links are in no report, and a link that moves needs no break.

| Question | Option | Verdict |
|---|---|---|
| How the leader learns the trains since its tick | It shows the linker that tick, and the linker counts | That adds a round trip to each takeover, and the linker needs a long history. |
| | The value has the ticks of the last 8 trains | Chosen, since no more than 8 may wait. An input's room in a scan cell rose from 74 to 89 bytes. |
| The stored form | A new word for the link's hash | It needs new formats of the store and the plan. |
| | The tick that ledgers have already, and the hash in place of a mark | Chosen. A ledger of 0.6.0 has the tick from which the last value lasted, which is also one up to which its own linker had counted. |
| When the tick is logged | At each tick | That is a record for each link and tick. |
| | When the value changes | After a quiet hour, a linker that has restarted would not reach back so far, if the sender had restarted too. |
| | That, and every 128 ticks | Chosen. |

The hash is needed because ticks of another output, or of an area that has been restored, would pass for the same ones.

## What it costs

If a leader's linker misses over 28 ticks in which the value changes, the standby's linker used to make up the count. Now one pulse stands for those trains. Under the default limit the link has fallen by then anyway. A request that named its last tick could bring up to 256 ticks, but that changes the cells between areas.

## Checks

`linker/model_check.rs` runs the real counter and rules over every output of four free ticks, with two linkers of any lag, takeovers, and a gap, a restart or a fall. Its first two failures were its own: a fall may pay a train that is owed, and a train may be owed in the very trigger that clears the last.

We expected a restart of the leader's own linker to go unnoticed too. It makes no break, but in the simulator one link of a trunk got its first date 16 ms before the others, which then fell for one tick. That is left as it was.
