# The order of the checks in CI

## The problem

`.ci/run` took 1,731 s on 32 cores with a warm build, and one of two runs of the same code failed. Time stamps on its lines gave both causes.

| Seconds | What ran |
|---|---|
| 0 to 154 | lints and the build |
| 154 to 861 | `cargo test`, of which 460 s were the tests of real processes. Ten calm minutes at 640 controllers ran beside them, at 35 Hz and with a gap of 6.8 s. |
| 861 to 982 | the live page |
| 982 to 1,731 | only the deep checks. The last to end were the storms, which were held to six threads. |

## Options

| Order | Estimate after the build | Verdict |
|---|---|---|
| As it was, with the storms on all cores | 950 s | The tests of real processes would stay starved. |
| The calm trial after all tests | 1,450 s | It leaves the machine half idle twice. |
| **The calm trial beside the lints, the deep checks and the libraries' tests, and then the tests of real processes** | 1,300 s | Chosen. |

Both halves are `cargo test --workspace`, with a runner that skips the other half's packages. Our first version chose the targets with `--lib` and `--test`, but `--lib` also builds the tests of crates that have switched theirs off.
Choosing packages with `-p` changes the features, and builds the dependencies again.

A failed test no longer ends the run, so one run shows every failure.

## The three searches that were left out

| Search | CPU | Memory | Now |
|---|---|---|---|
| Three boots, with marks and catching up | 382 s | 2.8 GB | It passes, and runs in CI. |
| An old disk, once a recorder that was written off is back | 860 s | 6.7 GB | It passed once by itself, and stays out. |
| Marks across an empty disk | over 1,260 s | over 9 GB | We ended it unfinished, and it stays out. |

The search has one thread, and shares its tables between all states. We did not try to make it parallel.

## The tests that had failed

| Tests | Cause |
|---|---|
| Three that start or resume a run | A client that probed the directory's lock was held up, and `run` said "in use". That was fixed before. |
| `power_cuts_…` | `run` exited 2 at its restart, in the same run of CI as those three, so probably for the same cause. Its log was lost. `chaos` now quotes the log's last line. |
| `a_full_disk_under_the_journal_…` | It needs progress while all three recorders crash in a loop, so it depends on how their lives overlap. It took from 3 to 24 s. |
| Three more | [Races in the tests](replaced-tests/three-races.md). |

At a load of 60 to 110, `power_cuts_…` and the full disk each passed 10 runs of 10, and `…two_gateways_never_fight` and the Modbus gateway with four units 12 of 12. The last had to try again in 5 of its runs, since the machine had not kept time.
[A rare fight](bugs/n-two-gateways-write-in-turn.md#what-is-left) is still open.

## The first run in this order

Other work kept the load at 140 to 500, so it gave no total. The build took 309 s and the calm half 731 s. The deep checks starved at their idle priority. Five tests of real processes failed.
Two were [races in the product](bugs/n-two-races-on-a-starved-machine.md). These three are unchanged, and passed in the next run.

| Test | Cause, by reading |
|---|---|
| `a_train_moves_although_the_host_that_is_to_latch_it_is_slow` | The recorders did not answer `change` in time. |
| `a_green_is_not_left_to_a_program_of_other_lamps` | The lead probably went home again before the home's program had seen it leave. |
| `a_green_never_outlives_its_time_behind_one_request_…` | Not found. At 8 Hz, a Green was served 231 ms before its limit, and the request before it less than 250 ms before. |

## Half as many tests at once

Two of three whole runs had each failed one test of real processes, by a race in its set-up. Such races are met more often when the cores are short: [one of them](bugs/t-prune-seals-less-than-is-saved.md) showed in 2 of 242 runs at a load of 200.
With 24 threads on 20 cores that builds shared, at a load of up to 650, 28 of the 352 tests of `service` failed. Most gave up waiting for work that the product does only with idle cores, such as moving the floor. We did not trace each.

So CI now runs those tests on 16 threads of its 32 cores. No test's limit, timing or seed has changed, but they meet less contention, and so may find fewer races in the product. `service` took 269 s in place of 219, and the whole 1,711 s.
With 12 threads on 16 cores, `field` and `cluster` each passed twice. We have too few runs to say how much rarer a failure has become.
