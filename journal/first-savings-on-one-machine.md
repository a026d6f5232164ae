# The first savings, on one machine

`lockstep-bench run junctions --seconds 15 --warm-up 3 --deaths 1` ran `f04df5c6` and `c50d401c` in turn, on an otherwise idle machine of 32 cores. Each run had a fresh seed of its own, and every value equalled the reference.
The later build has all that [ran at three sites](stalls-at-three-sites.md). Times are in ms, and CPU is in us a controller-tick.

| Build | Hz | Age p99 | Reaction p99: local, and through a shared stage | Saved gap and lamp gap at a death | CPU | Leaders, standbys, recorders, media, drivers | Packets a second |
|---|---|---|---|---|---|---|---|
| `f04df5c6`, while the hypervisor took 15 cores | 28.2 | the limit | 211, 1,381 | 705, 5,319 | 757 | 297, 149, 110, 99, 84 | 46,500 |
| `c50d401c` | 49.87 | 142 | 30, 83 | 120, 139 | 344 | 119, 46, 70, 56, 45 | 47,000 |
| `f04df5c6` | 49.80 | 148 | 30, 71 | 130, 134 | 343 | 123, 50, 63, 57, 44 | 59,000 |
| `c50d401c` | 49.87 | 130 | 29, 67 | 125, 146 | 314 | 115, 40, 59, 53, 41 | 47,300 |
| `f04df5c6` | 49.87 | 123 | 30, 63 | 110, 143 | 346 | 125, 50, 63, 57, 45 | 57,800 |
| `c50d401c` | 49.87 | 148 | 30, 87 | 115, 162 | 314 | 109, 40, 64, 52, 43 | 47,200 |

- **A tick costs 9% less, where the target is 60%.** The first pair shows how much a busy hypervisor moves these figures. The limit is 54.
- A fifth fewer packets are sent, where the target is a third.
- **The recorder gained nothing**, here as at three sites.
- **Reaction through a stage that neighbours read may be worse**, at 67 to 87 ms against 63 and 71. The seeds differ, so that needs runs with the same seeds before it is blamed on the rows that now wait for a frame.
