# A control plane that can be simulated

## The problem

`change` and the hosts' greetings are a second agreement protocol beside the log, and 42 of the journal's bugs were in it. Its rules lay among sockets, locks and sleeps, so only real processes could run them, at about 10 s a case.

## What was built

The coordinator and the host are state machines in `crates/tools/control`. A simulated run with several changes takes a few milliseconds.

| Choice | Why |
|---|---|
| The host writes its record through a trait, and long work is an action. | An answer to a greeting must follow a durable write, which may fail. As actions, each such write would have needed a state of its own. The recorders' core does the same. |
| The coordinator hands out five tasks. | Replaying and planning need the logs and the model, and take minutes. The machine renews the leases meanwhile. |
| The new simulator models the recorders in 200 lines. | The real ones cost about 0.3 s of CPU a seed, too much for faults that show once in 8,000 seeds. The cluster's simulator runs the same machines over the real recorders. |
| Signatures and replacements stay in the supervisor. | They need keys. So `replace` is not simulated. |

The source did not shrink, as had been hoped. It grew by about 1,450 lines outside tests. Events, actions and phases take more words than the control flow that they replace, and no rule about disks that are put back could go. Only explicit restores would delete those.

## What it found

| Bug | How often |
|---|---|
| [An absent host that is put back counts as whole](bugs/n-absent-host-put-back-counts-as-whole.md) | 48 of 300 seeds |
| [A damaged plan empties a store](bugs/n-damaged-plan-empties-a-store.md) | 5 of 40,000 |
| [A crash in giving up a plan](bugs/n-crash-in-giving-up-a-plan.md) | 5 of 40,000 |
| [Three needless or missed holds](bugs/n-late-steps-hold-the-railway.md) | seen by reading, and then shown |

After the fixes, 40,000 seeds of each of 11 scenarios pass. Each of 32 rules is missed within 3,000 seeds when it is taken out, and those rules include the fixes of D2, D3, D5, H11 and H14.

Two first fixes were wrong, and the simulator showed both. The invariant on lost disks was at first too strong: it now excepts images of whole disks, and a zone none of whose hosts remembers. No host can tell those.

With the real coordinator, the cluster's simulator at first latched one needless safe value. A controller began its plan while it was cut off and the medium repeated old samples, and its driver counted a lapse. The likely cause is a false
alarm of a frozen clock, which was not confirmed. The simulated coordinator now does not reach a node that is cut off, as the imitation did not.

## `run` as a deployment

A run now has the same host machine, record and supervisor as a deployment's host, and the supervisor never asks which it has. Its directory and its clients still differ, on 33 lines, and `provision/src/local.rs` stays. Giving a run bundles and
certificates would move the paths and tokens that the manual gives to users' programs.

## A change round a dead host

The cross-checker replayed the regions that had run on twice, each time after a wait of 2 s. It now does that only just before the hold. On four hosts with two controllers, alternately and at a load of 390 to 560, `change` took
11.3, 11.2 and 13.5 s before, and 7.7, 51.2 and 8.3 s after. The slow run is unexplained. Hosts copy history at idle priority, which such a load may starve.

## Where later work fits

| Work | Place |
|---|---|
| Warm processes before the switch | `Job::Stage`, and one more phase between Stage and the hold |
| Regions that change at their own ticks | a limit for each region in `Step::Hold` and `Event::CaughtUp` |
| Automatic repair | a host that runs a `Coordinator`, which needs only messages and tasks |
| Rolling upgrades | a second coordinator beside this one, with a version in `View` |
