# Known bugs for which no fix has been tried yet

Model-run outside testing of 0.4.0 found or confirmed these. The worse bugs went first.

| Bug | What happens | Script |
|---|---|---|
| Q1, Q3 | Some tests on real processes can fail on a starved machine. | no |
| Q4 | `chaos` injects no memory image. | no |
| New | [A restored host's bundle keeps the history for good.](n-restored-bundle-keeps-dropped-ticks.md) | yes |

## Leads, each seen once or only read

- Under random faults, all three recorders of a zone stayed `starting` for over 60 s, some time after a change. One refused connections. The record was lost, and 14 more runs of that seed (9001)
  did not show it. By reading, it fits a recorder that its host held back or that kept exiting, beside two that had restarted and waited for it. [Those two now go on](d9-second-recorder-cannot-restart.md)
  if it has been away for 6 s. Why the one stayed down is not known.
- In one of nine such runs, at a load of 300, one substitute was latched at the tick of a change that moved 22 instances while two media were killed. In another, `unchecked` was raised.
- `a_host_with_nothing_to_run_follows_a_change_that_it_has_missed` failed once, and passed in all later runs, 18 of them at a load of 300. Reading found no race.
- At a load of over 200, a `change` of a plan of 288 MB on one host failed twice with `no answer in time`, and the old plan went on. The new plan had 1 GB, and a host gets 30 s to stage, whatever the size.
  A small plan with a state of 9 MB was changed on three hosts, and verified.
- Adding to a backup of 0.4.0 was once refused for pruned outputs, with no prune since that backup. The run had an ended stream. 45 sequences of runs, prunes,
  changes and restores with such a stream did not show it.
- Once, `export` of a stopped deployment's copies found one usable disk of three. The zone had been healthy five seconds before, so its own disks were whole. The copies were made in 0.17 s and not kept.
  Six more runs of that seed did not show it.
- By reading, a leader that is killed again and again may never be deposed. On real hosts it was deposed in each of four trials of 5 s, with a kill every 5, 30, 60 or 150 ms. They saved 183 to 248 ticks.
- Under load, an era once took 17 to 26 s to open after hosts had started one by one. An opener's patience doubles up to 11 s, which may be the cause. A recorder that is away for over 256 eras is untried.
- `switch` once handed over to a standby that was cut off from its neighbours, and streams stood for 3 s until the lead came back.
- The pause at a `change` seemed to grow with `past.bin`, from 0.7 s to 2 or 3 s at 40 MB, on a loaded machine.
- At 640 controllers and a load of over 450, healing a cut of 10 s left all zones without a quorum for 18 s. One train that only a standby's driver had scanned was not latched within 12 ticks, and that record was not kept.
- With hosts that run inside `bundles`, two `replace` bundles that were never started hid the true data from `export`.
- The control of D3's `host_from_undone_change_stops_the_others` once left a zone with no quorum, on a loaded machine. It held on a rerun.
- By reading, a recorder may miss a short freeze of its clock after both peers were paused for longer.
- By reading, an instance that takes the lead dates a gap by its start, so a logged train may settle a gap that outlasted it.
- Five marked substitutes came in one run of changes that retired hosts, two of them at the tick of one during which a host was killed. The record was not kept. Its load seems to have scanned moved inputs only from the switch, which is a documented break in the watch.
  In two reruns with 15 changes, three more all came where both old hosts were dead, which is one too.
- Single trains were repeated, and not traced: at 640 controllers under a change, a `switch` and kills; in a `switch` inside a change; and in a change that moved nothing while the standby was killed.
- With no fault, a move away from a standby whose driver is 50 ms late, and scans every 45 ms, repeated one or two of 400 trains in 9 of 12 moves. That is at the edge of the 100 ms for which two reports count as one train.
- `prune` frees less behind a damaged volume, and does not say so. A host that is pruned while it misses a change keeps cut volumes that count as whole; no loss was shown.
- Retiring a host whose `field.json` cannot be mended may fail at every attempt.
- Some questions of `change` suggest a value or `afresh` for a name that then refuses it.
