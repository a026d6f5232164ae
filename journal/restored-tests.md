# Loosened tests and promises, and what became of them

A model-written review of the changes from `18f93c1f` to `4187ddea` listed 16 promises (P1 to P16) and 16 tests (Q1 to Q16) that had been
loosened, or that had failed and become known issues. This page says what was done about each.

## Modbus

- P9: partly restored. [One more cause](bugs/n-two-gateways-write-in-turn.md#the-repeat-after-6-ms) is traced and fixed. The repeat after a failed write is required, and the ignored test stays.
- P10: not done. Refusing shared units, or budgeting more for the heartbeat, [refuses ordinary maps](modbus-second-death.md#the-bound). A gateway now names the limit that covers a heartbeat's whole lease.
- P14: restored for [going home](bugs/q-going-home-drops-a-lamp.md). The gaps at a takeover and at a change are speed.
- Q4: replaced. Only a write that follows one which a stall can have left unanswered is excused. [The old check was wrong](replaced-tests/modbus.md#the-check-for-fights).
- Q8, Modbus: `changes_under_traffic_…` could not start, since its map was refused. It now passes 20 changes of 32 controllers. It was not run at 640.
- Q9, Modbus: restored. Only the kernel's word or a slow probe of the disk excuses a fall.
- Q11: writes are held back for 60 and 240 ms again, in a test of their own. The refusal is not restored, since it [takes the ordinary devices off the generated railways](bugs/k20-too-little-time-gets-a-warning.md#two-more-attempts).
- Q15, gateway: not restored, and the cause is not confirmed. With no flip mended, today's gateway gave no wrong write in 48,098 flips of 1,015 gateways. The channels have been rebuilt since the dark head. Piled-up flips are no single fault, so CI still mends most.
- Q16, `a_green_never_outlives_its_time…`: traced to the test, and [replaced](replaced-tests/modbus.md#later-changes).

## Trains and commands

| Row | Outcome |
|---|---|
| P2 | Restored, for trains. [Two short pauses](bugs/k8-short-pauses-break-a-watch.md) were a real bug, and the row is gone. [Four more trials](checking-trains.md#after-the-fix-of-the-repeats), one on overloaded cores, had no violation. The lamps that fell in an upgrade are [K41](bugs/k41-upgrades-under-overload.md). |
| Q15, drivers | Replaced, and read by a second model. Every flip of every sweep is judged, so a further sweep can hide no wrong value. The cause is now confirmed: 14 drivers had from 24 to 29 copies of one reading, so the n-th copy is another in each. |
| P4 | Restored in part. [The repeat is fixed](bugs/k9-slow-scans.md), and the guide's exception for it is gone. A substitute for two gaps was tried: it saved 53 trains and invented 169,000. Two short trains that slow drivers each see one of can still be one pulse, which no rule can avoid. |
| P6 | Not restored. The first design had a flag true for a safe value that only the standby reads. That tick is a substitute, as it is not of its scan, and a flag that is true for a substitute [has released a route](bugs/k68-substitute-with-a-true-flag.md). The later rule stands. |
| Q1 | Restored with a bound, as `a_flag_is_true_throughout_a_train_under_which_the_standby_dies_and_false_for_under_450_ms_after`. The two substitutes of the other test are the ticks at a train's ends at which only the standby's driver reads it, and follow from P6. |
| P7 | Crossed drivers: restored by [borrowing](bugs/k13-crossed-drivers.md), and its test passes. The wait after an outage: not done. [No rule avoids it](bugs/k14-wait-after-an-outage.md), and a refusal would come at a running driver's first scan, and end drivers that 0.5.0 serves. |
| P8 | Restored. `an_instance_that_is_paused_as_it_starts_breaks_no_watch` passes, and the row is gone. |
| P13 | Not restored. A client that has hung up behind a cut looks like one that waits, and the kernel probes at most once a second. With `timeout`, the lease holds. To require it would refuse every program that follows the manual. A default under 3 s would fail commands that wait for a silent host, and would still exceed the lease. |
| P16, `set` | Not restored: [each cure gives up another promise](bugs/n-lagging-input-takes-no-command.md). The order that the refusal protects now [holds through every change](bugs/k16-later-command-earlier-tick.md). |
| Q10 | Not restored. It takes a fault of each sensor while the instances are apart, and [only times in the reports could tell](bugs/k9-slow-scans.md#what-is-left). |

## Plans and changes

- **P16**, cycles through three centres: restored. [The planner is fixed](bugs/n-cycles-through-three-centres.md), and the test runs again.
- **Q5**: the 3,000 seeds are restored. The two counts are [replaced](replaced-tests/gatherers.md).
- **Q12**: restored. The Modbus trial has sixteen more tracks with no train, on which every mark counts. The benchmark prints the count of all marks again, beside the count that excuses trains.

## Recovery

| Row | Outcome |
|---|---|
| P3 | Restored by [the fix of K4](bugs/k4-audit-repeats-its-transfers.md), which has two tests. The known issue is gone. |
| P5 | Restored by [the fix of K5](bugs/k5-unwritten-history-is-a-rival.md). The seed's test passes. |
| P11 | Restored. [A bad multiplier was a counterexample](bugs/r-bad-multiplier.md), and is fixed. A processor that also spoils the comparison of its own results stays uncovered, since no software can check it. |
| P12 | Restored for [a wrong opener](bugs/n-faulty-recorder-holds-up-an-era.md#the-wrong-opener), whose test passes. Not for a false report, which looks like a sound recorder beside one old disk. |
| Q2 | Restored. `chaos` no longer spares a run's first seconds. A run gives up on a young node only after seven ends in a row that are alike, which is what a node that cannot start has. |
| Q3 | Restored. A `switch` that moves the lead to the faulty host fails the test. It is given again only if it did not. |
| Q6 | Restored, with 20 pauses of 22 ms beside the 60 of 13. [Each is now aimed at one trigger](replaced-tests/recovery.md), and a new test shows the cause that had been assumed. |
| Q7 | Restored to 1,000 seeds, and 8,000 passed once. [The other harm of `PeersFirst` is the right one](replaced-tests/recovery.md). |
| Q13 | Not restored. Rival histories need the refusal, since a date chose wrongly. Without the wait for a hold to end, `no_column_shows_a_change_of_plan_under_any_faults` still fails. The third tick with no age is speed: seed 1 still has it, and it is a round trip of the roll call. |
| Q14 | Restored. The routines' first 5,000 cases are back, with every result compared. A second full disk comes 64 writes after the first, so one of the two strikes a record. |

## History and events

No row of the review is about these.

## Links and CI

- **P15**: restored. [`plan` refuses the loop](bugs/k22-flags-pass-trains-round.md), and its test runs again.
- **Q8**: restored in part. CI runs ten of the eleven wide model checks of trains, the test of links that needs an idle machine, and short runs of `check-trains` and `check-areas`. The Modbus test of changes is [expected to fail](gap-at-a-change.md#the-margin-of-the-modbus-test).
- **Q9**, links: restored. The test no longer retries at all.

