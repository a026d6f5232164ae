# Tests that fail only sometimes

## The problem

About half of eight whole runs of CI had failed, each in other tests. Time-outs had since been capped at 128 ms, so we expected many tests to fail by a lead that moves unasked.

## Method

Each test ran in a process of its own, up to ten at once on eight cores, mostly seven or more. CI runs 16 on 32 cores, so that is about twice as dense, and at times a build or a trial shared those cores.
Seven other checkouts shared the disk. Short and new tests were repeated most. The loop ran for about an hour, on three builds from `a113e8cc` to `84ba9bf4`. It left out the suite `field`, and most tests that use no clock.

| Suite | Tests | Runs | Failures | Of those, in one stall of the disk |
|---|---|---|---|---|
| `service` | 364 | 1,086 | 5 | 3 |
| `cluster` | 224 | 801 | 2 | 1 |
| `upgrade` | 23 | 74 | 0 | |
| `chaos` | 18 | 51 | 3 | 1 |
| `standby` | 11 | 47 | 1 | 1 |
| `streams`, `manual`, `layers`, `channel_code` | 19 | 69 | 0 | |
| Libraries, by test program | 38 | 149 | 0 | |
| The page, by file | 8 | 12 | 0 | |
| `check-areas` | 2 | 3 | 1 | 1 |

That is three runs of a test on average, so it says little about any one test that fails one time in fifty. It also cannot show races between the threads of one test program.

## Causes

No failure showed a wrong value.

| Failed | Cause | Now |
|---|---|---|
| Seven tests within two seconds | For 85 s no test ended, and trials in other checkouts stood too. The disk discards freed blocks, and we suspect a large deletion. A second such stall came just after one. | CI syncs after it has deleted the calm trial. No test can outlast such a stall. |
| A walk of `service` | It judged how soon `status` answered. | [Replaced](replaced-tests/slow-observers.md). |
| A diagnosis of `cluster` | It took a stall of the disk for the one that it had caused, by its messages. | Replaced, with all users of that helper. |
| `a_machine_that_stood_still_…`, in a dozen copies beside the loop | It allows the supervisor's last look to be 200 ms late. The logbooks showed looks that were seconds late. One stall was not listed at all. | It runs alone. The stall of a starved supervisor is still misdated, since counts cannot say when the ticks came. The saved times could. |
| The storm of 640 controllers, and the test of every file beside it | Our loop ran the storm beside others on eight cores. In CI it has the machine. | Nothing changed. |
| `no_train_is_missed_…`, whose `change` took over 60 s | A calm trial shared its cores. Beside a build, the same step took 19 and 61 s, and the quicker `change` was refused. We did not keep that message's end, or find where the time went. | Open. It passed in the loop without such neighbours. |

One property test of the events' clocks drew its seed anew, and now has a fixed one. The [control centre's tests](replaced-tests/control-centre.md) had a loop of their own. The page's test of a declared alarm failed once in 28 runs there, on three crowded cores. The page reads a past only once, and the cause is open.

## The calm trial

A lack of CPU alone cannot break a promise that this trial judges. It judges no speed, and excuses what a gateway's own lapse explains. It would fail if no stream moved for 60 s, or if a node ended.

| Run | Slowest stream | Longest gap | Controllers led by standbys | Verdict |
|---|---|---|---|---|
| Two of CI, with the old time-outs | 47.0 and 45.1 Hz | 0.5 and 0.7 s | 8 and 46 of 640 | kept |
| Two later ones | 47.3 and 44.2 Hz | 1.5 and 1.4 s | 482 and 640 | kept |
| The next, which is slow to elect in a crowd | 48.2 Hz | 0.7 s | 268 | kept |
| 120 controllers for 300 s, beside six tests on eight cores | 48.6 Hz | 11.4 s | 69 | kept |

So CI's gaps are a fortieth of that limit. Starvation does make hundreds of takeovers, and each is a chance for a rare bug, such as [two gateways' fight](bugs/n-two-gateways-write-in-turn.md#what-is-left).

## The whole run afterwards

It passed in 1,653 s on 32 cores. From its seventh minute we sampled the machine every 10 s. Memory in use peaked at 40 GB, while the deep searches ran beside the calm trial, and was 9 GB at the least, with other work's share.
So CI needs over 30 GB. The disk's use changed by 1 GB after the build.

## Wrong guesses

- No test failed because a lead had moved. The tests of standbys already rely on no leader unless the other instance is down.
- No two tests met on a port or an address.
- We expected the cores to be the worst neighbour. It was the disk.

## Not done

Putting the tests' files in memory would hide the disk's stalls, but no test of a real process would then meet a real fsync. The page's tests could run beside the calm trial and save two minutes, but would be starved there.
