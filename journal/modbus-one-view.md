# One view of the cells for a gateway's two channels

## Problem

Each channel had drivers of its own, which sampled and joined plans at their own moments. A retry and a half-second dispute were meant to absorb the difference. They failed in three ways
([K54](bugs/k54-held-up-gateway-blames-host.md), [K55](bugs/k55-changing-values-end-gateway.md), [K56](bugs/k56-standby-vetoes-safe-value.md)), each of which ended a sound gateway and blamed its host.

## Options

| Option | Verdict |
|---|---|
| Let the second channel pass any young tick that it has seen | Argued. It would pass a stale Green that a bad bit had kept, and the two would still differ about leads and plans. |
| End a dispute when a write of that place passes | Argued. A bad code for Green alternates with a sound Red, and would never be reported. |
| Give the second channel the first one's drivers | Built. |

A driver has two channels itself, which are given the same times and bytes and check the seals separately. So the gateway had four copies of the cells, and needed two. The second channel keeps its own map, codings,
safe values and handles. Only the clock still moves between the two, so a veto after the write's deadline counts as lateness. The tests that flip bits pass unchanged.

By reading we found one more way out: a port that its host removed between a driver's look and its mapping was an error. It now counts as a host that is down. No test reaches that moment.
