# Checking the flat engine, rest and repair by exchange from outside

A model that wrote none of this code checked it on four cores, beside builds. The verdicts are model-labelled. The loads ran on the release build `0.6.0+a13666fb`, and the mends below came later.

## A recorded load

The method is [that of 0.5.0](outside-check-0.5.md#method): each host has its own network, clock and disk image, and a checker with its own arithmetic judges all that clients and drivers sent and got. Three things are new.
Hosts can be kept on one core each, of which a real-time loop takes 60 to 90%. Hosts stay away for long enough to be repaired. And each lamp's value must be followed by another line once its `until_ms` has come.

| | Repair, change and upgrade | Overload on one-core hosts, with links | Repairs and changes |
|---|---|---|---|
| Controllers, hosts | 6, 5 | 8, 4 | 6, 4 |
| Faults and operations | 21 | 59 | 24 |
| Repairs, changes, upgrades made | 1, 1, 1 | 0, 2, 0 | 4, 3, 0 |
| Values shown, all equal to the model's | 846,611 | 1,069,958 | 1,084,749 |
| Commands confirmed | 1,189 | 900 | 681 |
| Trains, none missed or invented | 196 | 125 | 141 |
| Lamps' values that expired, and the latest line after that, in ms | 16, 3 | 10, 3 | 12, 2 |
| Complaints | none | a false stall | a false stall |

Each run ended in a restore on new hosts, and every round ended with all streams moving. An expiry does not count while that driver's own host is frozen, off or overloaded.
A first run, with 624,340 right values, had no readings, since the rig's scans lacked their time. In all four, some commands had no operator in `events` near a fault, which is a known issue. The checker now only notes those, and they were not traced one by one.

**Not checked:** bad memory, Modbus, areas, more than one zone, more than 8 controllers, the default age limit, and the rate under overload.

## Finds

| Find | Cause | State |
|---|---|---|
| `repair` gained 2 threads and 10 open files a second while it could not act. | Each opening of a client bundle left a thread that asked the hosts for moves until the plan changed. | Mended. The thread ends with the last clone of its `Cluster`. |
| A spare with a full disk passed for fit. This was found by reading. | The probe made an empty file. The test of that had been loosened. | Mended. A spare needs room for the history and 16 MiB, and the test has a nearly full disk again. |
| `events` lists a stall of 3 s, while no saved gap is over 0.4 s. | A host that a `change` goes on without is back before the switch. It runs the old plan, and finds the others silent. | [Mended since](operating-the-country.md#wrong-answers). It showed in two loads and in 1 of 2 aimed trials, and in 0 of 2 trials of 0.6.0. |

The leak probably explains [the spare that waited a minute](repair-by-exchange.md#open). The crash test opens the bundle every 50 ms, so it left hundreds of threads. Each of them asked for the moved host every second, at the waiting spare's address, where each handshake fails. The service's knock there has one second.
With the mend the test process has at most 27 threads, and the test passed with `STRIDE=1` in its one run. The earlier test program, against the mended product and beside a `chaos` trial, reached 615 threads and failed in just that way, in its one run. The six other tests that failed once share that process, and all passed after the mend. Their failures were not reproduced.

## A home with no drivers

A host was repaired onto a machine with no drivers. Its homes do lead at each new era, and the events show their standbys taking over within about 0.1 s. No input was substituted, since a leader that lacks a reading waits for that election.
That held in one trial each for the death of two recorders, of all three, a `change`, and the host's restart.

## The second reading of repair

- The rule for giving up a disk agrees with its model check. The check with the old disk first holds too, in 229,628 states. The model has one log, and takes the judgement and the exchange as one step, which the hosts' second look only approximates.
- CI runs both deep checks of repair, since it runs every ignored test of `quorum`.
- The cross-checker's head start is only a cache. No check rests on it.
- The two deleted tests of planning have nothing left to test. No test now shows that `redundancy_lost` stays up while a moved host lacks its drivers.
