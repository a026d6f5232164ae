# What a controller's time is, and what `plan` says

## Problem

`plan` gave 9% of a core to a controller that took 55%, and 3.3 ms to an interlocking that took about 7 on a rented machine. The aim is 25%.

## Measured

A release build ran a chain of 20,000 elements on each of several controllers. These are both channels together, less an empty controller's 85 us. Two spans of 3 s agreed within 5%.

| Element | Operations | ns |
|---|---|---|
| `a + x - i` | 2 | 16 |
| `(a + i) mod 1000003` | 2 | 20 |
| `(a + 7 * i) div 3` | 2 | 22 |
| `if a > i then x else i + x` | 3 | 32 |
| `(a * 31 + i) mod 1000003` | 3 | 41 |
| `(a * a + i) mod 1000003` | 3 | 58 |
| `a * 0.5 + 1.25` | 2 | 96 |

Nine kinds then ran with 40 to 120 controllers, standbys and drivers, for 2.5 s each on five busy cores. A fit over five of them gave 61 us a trigger, 1.5 a stage and 1.2 a neighbour. `plan` had priced a stage at 0.1.

## Options

| Option | Result |
|---|---|
| The true prices everywhere, with dearer products and remainders | The choice of shadows changed. At 640, `clique` was predicted at 44.5 Hz for 49.9, and `hubs` at 48.9 with 1,479 shadows for 801. |
| The old price in trials, but the new weights in budgets | 47.4 and 49.3 Hz. We had guessed that only the prices mattered. |
| **A time beside the work** (`b18da3aa`) | The five plans that we compared have the same shadows, rates and ages as before. |

So shadows are still chosen by prices that are too low, and to which the planner's limits were tuned. The time decides only whether a controller keeps up, and `plan` shows it. The first row's 44.5 Hz is nearer to the 45.9 that the release made on `clique`, so the prediction may be too hopeful there.

## Result

This is `plan`'s figure over the measured one. The prices were chosen with these runs in view, so it is a fit and no test.

| Kind | The median controller | 5% to 95% | The dearest controller, us: measured, planned |
|---|---|---|---|
| `country` | 1.06 | 1.00 to 1.13 | 785, 853 |
| `junctions` | 1.14 | 0.94 to 1.28 | 301, 375 |
| `clique` | 1.10 | 1.03 to 1.36 | 930, 970 |
| `centre` | 1.06 | 0.83 to 1.27 | 644, 743 |
| `stations` | 1.10 | 0.78 to 1.24 | 335, 295 |
| `telemetry` | 1.12 | 0.81 to 1.24 | 144, 113 |
| `fan-in` | 0.96 | 0.53 to 1.05 | 518, 507 |
| `table` | 0.83 | 0.77 to 0.88 | 1,014, 894 |
| `wide` | 0.90 | 0.51 to 1.07 | 947, 1,069 |

Most are within 25%, but not all. In `fan-in` and `wide`, some plain sections took twice as long as their like, which we did not explain, and the reader of `wide` took 546 us for 280. A rented one-core machine takes nearly twice all these figures.

## Open

- **The largest interlocking is not under 4 ms.** It took about 35% of a rented core, and these prices give it 7.5 ms, of which 2.4 are for having 2,387 stages and 1.7 for operations. Gangs shorten only the second part, so we built none. Fewer and larger stages would shorten the first, and its rows and its log too.
- Its replay is as dear. A snapshot comes every 20 ticks and needs its commit, so a new leader runs up to about 30 ticks again, or 0.2 s of a core. A shorter interval would log more, and a standby that fired too would cost 7 ms a tick (both argued).
- A host's CPU in `plan` still goes by the work, and counts 78 us for a controller and its log, where all roles take over 200.
- The prediction too delays a controller's rows by its work, so ages through a large interlocking are 3 to 6 ms low (argued).

## The kinds, at 120 controllers

The kinds were [timed at 640 later](a-third-cheaper-on-one-machine.md#every-kind-at-640-controllers). A release build of `851b4cb5` ran every kind but `country` with 120 controllers on three hosts and five busy cores, for 5 s each. Every value equalled the reference.

| Kinds | Hz | us a controller-tick |
|---|---|---|
| Seventeen of them | 49.4 to 49.8 | 233 to 366 |
| `routes`, `regions` and `reconvergent` | 46.2, 46.4 and 48.0, and 49.7 each in a second run | 315 to 380 |
| `clique` | **46.0, and 40.0 in a second run**, where `plan` says 49.9 | 727 |

We kept no probes of the first runs, so the three low rates are not explained, and one lamp of `routes` fell. `clique` took 3.9 of the five cores, so it may only have lacked them. It is the worst kind, and nothing was done for it.
`demo` with 200 controllers made 49.7 Hz in a development build.
