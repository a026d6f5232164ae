# A change brought regions together at half their rate

Found by a model-written review of the fix for [K82](k82-new-link-stalls-a-region.md). No stream may fall below 80% of its rate because of an earlier lag.

- **How it showed.** A change that joined two regions ran the one ahead at 50% for twice its lead. If a third region kept a tick of its own, the figures were 67% and three times.
- **Cause.** Those were the chosen paces, in two mechanisms. One group had a limit that was renewed each second. Several groups had only their last limits, which were made longer.
- **Fix.** One loop slows every group that has a lead, to six sevenths of the rate of that group's last region. The groups are then formed again, and the last limits make up for at most half a second.
- **Cost.** Such a change takes seven times the lead. That holds for a `repair` too, if a property or an `assert` joins regions that are apart.
- **Left.** A last region that never comes to 40 Hz still has the others run at half its rate. No pace could leave them 80% of 50 Hz.
- **Tests.** The two with `join_two_of_three` in `lockstep/tests/service/ahead.rs`. They count the ticks of the region ahead in every stretch of 500 ticks of the last.

| Option | Verdict |
|---|---|
| Exactly 80% | The last region's rate is measured, to about 4% in a second, and each renewal rounds the limit down by up to a tick. Streams would be below 80% half of the time. |
| Longer last limits for several groups | A group must end short of the next group's present tick. At seven times the lead, it would swallow groups that are far off, and slow those for nothing. |
| Six sevenths beside a slow region too | The region ahead would be far below its own rate all the same, and for three and a half times as long. |
| Refuse a long lead | Regions never catch up by themselves, so the refusal would have no remedy. |
| The mean rate since the start, as before | A stall of all streams would then slow the region ahead for long afterwards. It is now the median of the last five seconds. |

A limit also goes on rising through such a stall. At half the rate that was soon made up. At six sevenths it would take seven times the stall, with no gain meanwhile, so each renewal keeps the limit within half a second of the furthest column.
