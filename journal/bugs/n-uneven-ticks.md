# Ticks come less evenly since the gate

Open, rank 3. No value is wrong, and the rate is unchanged.

Before [the gate](../gate.md), every stage that neighbours read waited a trigger for its inputs' commit, and that wait absorbed some of the timers' jitter. Now a neighbour's row arrives a commit
later within the same trigger's time. A stage misses its trigger more often, then makes two ticks at once, and such a gap can grow as it passes from hop to hop.

Simulated, in ms:

| | Before | With the gate |
|---|---|---|
| Longest gap in the second of a host's start on `line`, median and worst of 32 seeds | 59, 81 | 63, 83 |
| Seeds in which that gap is over 70 | 1 | 7 |
| Longest gap after six controllers of `junctions` pause for 100 ms, median and worst of 24 seeds | 138, 155 | 139, 159 |

In 12 seeds, the same second without the start had the same gap to within 1 ms. Two tests hold limits that their fixed seeds no longer meet:

- `no_start_of_a_host_in_a_line_meets_a_gap_over_70_ms` finds 71 and 75 ms.
- `a_short_stall_opens_no_longer_gap_beyond_junctions_or_along_a_same_tick_chain` finds 155 ms on `junctions` and at least 161 on `reconvergent`, against a limit of 150.

A lamp falls when age and gap together pass its limit, and that sum has become about 45 ms smaller on real processes. So we kept the gate.
