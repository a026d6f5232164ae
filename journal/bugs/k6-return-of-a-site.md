# K6: a site's return once paused the streams for 3 s

Open. It was seen once, [on 63 one-core machines](../three-sites.md), and has no test, since we have no case that fails. A test that is expected to fail must fail. This pause came in one of ten returns, only on a full machine, where a limit on the gap would measure that machine.

We cut one of three sites off for 7 s, with `line`, standbys, nine hosts and three zones on one machine.

| Set-up | Returns | Longest gap at a return |
|---|---|---|
| 45 controllers, data in memory | 3 | 50 ms |
| the same, with the links to one site back 3 s before those to the other | 2 | 120 ms |
| that again, with 0.5.0 | 2 | 180 ms |
| 90 controllers on nine simulated one-core machines, which were `RENTED`, `LOADED`, or mostly crowded | 3 | 78, 76 and 252 ms at a lamp |
| 90 controllers on two cores, on a machine with a load over 100 and a busy disk | 3 | 1.45 s, and under 60 ms in the two others |

**A wrong guess.** That a returning recorder which hears one peer well before the other is recalled, which takes an era in all linked zones. The second and third rows aimed at that, and no era opened.

So the pause came only where the catching up had to share a full machine, as the first account guessed. That is not a trace of its cause. In one run of the last row all streams also stood for 8 s, 17 s after the return, until a new era had opened. We did not find out why.
