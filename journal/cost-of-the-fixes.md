# What the fixes of 0.5.0's bugs cost

`4187ddea` and the fixes were timed in turn on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was

```sh
lockstep-bench run junctions --seed 7 --seconds 15 --deaths 1 --changes 1
```

That is 640 controllers on 16 hosts, with standbys and drivers. The cells have the runs in order, and every value in every run equalled the reference.
This railway has no links and no Modbus gateway. [Real ages](modbus-real-ages.md) has the falls that Modbus lamps now suffer.

## 0.6.0

This is the code of "Run the tests that need an idle machine one at a time". Later came small changes to how `change` carries trains, to lamps at a takeover, and to backups and stops. They were not timed here, and their own files have what they cost.

| | `4187ddea` | 0.6.0 |
|---|---|---|
| Wait for the hypervisor, processor-seconds | 1, 0, 148, 337 | 1, 1, 312, 335 |
| Slowest stream, Hz | 49.47, 49.53, 48.53, 48.13 | 49.53, 49.60, 48.73, 49.53 |
| Age p99, ms | 166, 167, 276, 259 | 167, 166, 288, 174 |
| CPU for a controller's tick, all roles, µs | 369, 345, 388, 475 | 354, 337, 442, 364 |
| Saved gap when a host dies, ms | 155, 165, 170, 165 | 155, 170, 160, 216 |
| Saved gap at a change, ms | 329, 370, 332, 336 | 363, 337, 581, 587 |
| Lamps that fall at that change | 0, 6, 0, 0 | 26, 0, 640, 640 |
| Time of that change, s | 14.0, 11.2, 13.6, 12.5 | 11.3, 11.3, 19.6, 15.1 |

In the two quiet pairs we can measure no cost, although channel B now multiplies in software and recorders seal more often.
**In the two disturbed pairs the gap at a change was 250 ms longer with 0.6.0, and every lamp fell.** A bare timer was then 15 ms late during its changes, and 7 or 8 ms during those of `4187ddea`, so these runs cannot tell the code from the machine.

So we timed changes alone, with `--seconds 5 --changes 4` and no death, three times each. No run waited over 4 processor-seconds for the hypervisor, and the difference was gone. The disturbed case was not repeated.

| Twelve changes | `4187ddea` | 0.6.0 |
|---|---|---|
| Saved gap, median and range, ms | 337 (286 to 384) | 338 (297 to 397) |
| Changes at which lamps fell; those lamps | 4; 159 | 2; 117 |

## Earlier builds

Up to "Let the walk's client follow a change by itself", on a disturbed machine:

| | `4187ddea` | With the fixes |
|---|---|---|
| Wait for the hypervisor, processor-seconds | 757, 262, 401 | 40, 284, 461 |
| Slowest stream, Hz | 45.00, 49.33, 49.33 | 49.53, 49.40, 49.20 |
| CPU for a controller's tick, all roles, µs | 427, 431, 411 | 351, 406, 460 |
| Saved gap when a host dies, ms | 321, 205, 260 | 155, 180, 191 |
| Saved gap at a change, ms | 1,291, 414, 521 | 343, 440, 536 |
| Lamps that fall at that change | 15,464, 556, 631 | 1, 528, 640 |

Up to "Show the Modbus bugs that stay open". The machine waited for its hypervisor in the first run of each, for 36 and 14 processor-seconds, and the fixes took 1 to 4% more CPU in each pair.

| | `4187ddea` | With the fixes |
|---|---|---|
| Slowest stream, Hz | 49.53, 49.53, 49.53 | 49.53, 49.53, 49.60 |
| Age p99, ms | 163, 164, 161 | 166, 166, 161 |
| CPU for a controller's tick, all roles, µs | 383, 381, 370 | 398, 388, 372 |
| Saved gap when a host dies, ms | 175, 170, 150 | 155, 162, 155 |
| Saved gap at a change, ms | 496, 390, 324 | 389, 408, 349 |
| Lamps that fall at that change | 629, 111, 0 | 109, 322, 0 |
| Time of that change, s | 15.2, 11.9, 11.6 | 12.5, 12.0, 11.9 |
