# What the fixes of 0.5.0's bugs cost

`4187ddea` and the fixes up to "Show the Modbus bugs that stay open" were timed in turn, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Each run was

```sh
lockstep-bench run junctions --seed 7 --seconds 15 --deaths 1 --changes 1
```

That is 640 controllers on 16 hosts, with standbys and drivers. The cells have the three runs in order. The machine waited for its hypervisor in the first run of each, for 36 and 14 processor-seconds.

| | `4187ddea` | With the fixes |
|---|---|---|
| Slowest stream, Hz | 49.53, 49.53, 49.53 | 49.53, 49.53, 49.60 |
| Age p99, ms | 163, 164, 161 | 166, 166, 161 |
| CPU for a controller's tick, all roles, µs | 383, 381, 370 | 398, 388, 372 |
| Saved gap when a host dies, ms | 175, 170, 150 | 155, 162, 155 |
| Saved gap at a change, ms | 496, 390, 324 | 389, 408, 349 |
| Lamps that fall at that change | 629, 111, 0 | 109, 322, 0 |
| Time of that change, s | 15.2, 11.9, 11.6 | 12.5, 12.0, 11.9 |

Every value equalled the reference. The fixes took 1 to 4% more CPU in each pair of runs. The other differences are within the spread of the runs. This railway has no links and no Modbus gateway, so their costs are not in these figures.
