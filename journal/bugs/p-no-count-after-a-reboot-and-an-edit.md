# The recorders did not vouch after a reboot and a change

Found by the seeded walk in `crates/lockstep/tests/service/walk.rs`, in one of two whole runs of CI. The cause has not been found, and it has not been seen again.

After the steps `Outage`, `Reboot` and `Edit`, the test gave up waiting until the recorders vouch.

## What the log shows

`change` had exited 0. Only the first host, whose recorder is asked to decide, had logged the start of the new plan. The other five had logged nothing since their boot, and their old recorders were still running a minute later. So `status` was right to have no count, and this is no fault of the test.

A host that does not know of a decision logs that its hold has lapsed. One that hears of it from a neighbour logs that, and one that finds it beside its recorder ends that recorder. So the five seem to have had the coordinator's order to switch, and then not to have got
through priming or the first steps of the switch. Those only write files. A stalled file system would explain that, but other tests passed in the same minute.

## What was tried

| Trial | Outcome |
|---|---|
| About 400 rounds of a reboot and a change of the same deployment, after an outage, with up to six deployments on four busy cores | Every host switched. In a few rounds some heard of the change from a neighbour first. |
| The same with a dozen other tests on those cores | No era opened within 40 s of a reboot, on cores that had far too much work. No change was involved, so that is another failure. |
| Reading the coordinator, the host's state machine and the supervisor's jobs | No path leaves a host silent, but for a job that does not return. |

The walk runs in CI again. On a failure it now prints what `change` said of each host, the status, and what each supervisor's threads wait for, which would tell a blocked job from a lost order.

## A second reading

It found no cause either, and no way to wait for good in silence.

| Guess | Why it does not fit the log |
|---|---|
| The order to switch was lost, or was refused as forged or as one request too many. `change` would have said nothing. | The five would have logged that their holds had lapsed, or have ended their recorders on finding the decision. |
| A lock of the supervisor was never freed. | A job shares the locks of the ports and of the processes with the main thread, which took both at the end, when it logged a recorder's exit. Only the host's one job takes that of the staged bundle. |
| They waited for the first host, whose old server had ended. | A switch asks other hosts only for a bare disk, for 2 s, and logs a failure. |
| The test's [race in `client`](r-two-failures-in-ci.md). | That would explain the missing count, but not that five hosts logged no second start. |

One wait does last, and is logged. If `next/` is spoilt after the stage, the host tries the same files again and again, until it is restarted. Staging afresh would end the nodes that wait, and needs room on a disk that may be full, so we have left that.

The exit code was a bug of its own, and [is fixed](s-change-ends-before-the-switch.md): `change` now exits 1 in this case, and names the hosts. There is no test that is expected to fail, since we have no case that does.
