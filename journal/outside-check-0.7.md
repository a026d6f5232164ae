# Checking 0.7.0 from outside

A model that wrote none of the product checked it on five cores of a crowded machine. The verdicts are model-labelled. [The promises](../docs/reference/promises.md) are those that [0.5.0's check](outside-check-0.5.md#method) lists, with the additions below.

**No client, driver or device got a wrong value, nothing saved was lost, and no command or train was latched wrongly.** But most records had lesser complaints, which the finds list.

## Method

Each host has its own network and clocks, and in small trials a disk image that loses unsynced writes. A checker with its own arithmetic judges all that clients and drivers sent and got. These parts are new:

| Promise or feature | How it is checked |
|---|---|
| Copies of receipts, entries that are sent once, and the reserve | Seven hosts are laid out like `country`, with three centres and two pairs of small hosts. A forwarder adds the 20 ms each way, and at times more delay, disorder, late repeats and flipped bits. The hosts' shares do list copies. |
| Handovers with no commit, and the idle standby | A kill, pause, cut or power cut strikes within 150 ms of a `switch`. |
| A site that returns | Each direction of each link heals at its own time. |
| Live inputs, and one id for many signals | Each value and its mark of a substitute equal the export's. A request that is broken off again and again skips and repeats no tick. |
| Modbus | Each host has a gateway to pymodbus devices. A device dates each read, and its lamp echoes another's date. So each write must be whole, show a saved reading, and be replaced or time out within the age limit. |
| Timed scans, and lamps that must fall | Each scan has `@taken_ms`. A line must follow each value within 30 ms of its `until_ms`. |
| The margin for relighting | After a fall, a value has a tenth of the limit left, or half the limit has passed. |
| Bad memory | Bits flip in the data and code of one host's nodes for 4 s, while leads are switched. |

We forged one record in 38 ways, seven of them new, and the checker caught all 38. Four more forgeries need events that this record lacked.

## Results

The first loads ran on `b883124a` and on development builds of that evening. They were repeated after the last fix, on a development build of `6249e051`, when the machine was quiet.
With standbys, 640 controllers ran on four cores at about 10 Hz, so those trials are an overload. Two of the last three had no standbys.

| | Before: 8 or 9 controllers | Before: 640 | After: 8 or 9 | After: 640 |
|---|---|---|---|---|
| Records; those laid out like a country | 7; 4 | 2; 0 | 2; 1 | 3; 0 |
| Faults and operations | 407 | 57 | 56 | 51 |
| Rounds, all ending with every stream moving | 77 | 12 | 20 | 15 |
| Values compared | 12,161,992 | 2,047,526 | 3,268,371 | 5,115,033 |
| Those of live inputs | 803,630 | 109,964 | 213,503 | 113,830 |
| Commands confirmed | 8,491 | 346 | 4,772 | 512 |
| Trains by pipe; by Modbus; over links | 2,530; 878; 647 | 3,579; 513; 0 | 550; 370; 321 | 2,903; 438; 0 |
| Modbus writes, none past the age limit | 78,114 | 5,020 | 25,734 | 24,259 |
| Bits flipped | 4,036 | 841 | 396 | 963 |
| Changes made, of those tried | 23 of 28 | 0 of 1 | 4 of 5 | 1 of 3 |
| Repairs; upgrades; restores | 3; 2; 7 | none | 5; 2; 2 | none |
| Values that expired; those taken back over 30 ms late | 458; 0 | 3,263; 44 | 65; 0 | 1,204; 0 |
| Lamps relit; those with no margin | 59; 9 | 231; 56 | 3; 0 | 181; 26 |

Both small records of the repeat passed whole. Those at 640 failed only on rate, on lamps that fell or flickered under overload, and on two slow answers of `status`.
But for the first at 640, each change that was not made had met a fault or an interrupt, or was refused for its deployment file.
`lockstep chaos` also kept every promise that it tried on a `country` of 20 controllers, with 717,766 values, but its one host needs no copies.

Three more trials at 640 controllers were cut short and not judged, since they starved the supervisors or the rig itself. In one, after a storm on all four hosts with a wiped disk, one of two regions stood still for about 45 s before it went on. We do not know why. The same storm took 6 s to recover from in the repeat, where the clients had a core of their own.

## What the loads found

| Find | Cause | State |
|---|---|---|
| The console aborted at a change, in two of the first five records. | A watch emptied its cursors while the old plan's followers still read them. 0.6.0 has the same code. | Mended in `f21c719b`. It has not happened since. |
| `chaos` at 640 controllers ended unjudged in `delete-ports`. | It tried to unlink the gateways' folder. It also took a starting node that missed a deleted file for a crash with no fault. | Mended in `8b4fd4b5`. |
| A fallen lamp of `lockstep field` lights for some tens of ms, and falls again. | By reading, `Lamp::leave` forgets the fall once the lead has been in doubt. Each value is within the limit. | A known issue |
| Under overload, a driver's safe lines came up to 514 ms late. | At a fall it takes a file lock. Every sample of its kernel stack showed it waiting for `file_rwsem`, which a reader of `/proc/locks` holds. We did not find that reader. A recorder whose disk is in use is one. | A known issue. `until_ms` was right. The driver could ring its bell without a lock. |
| Under overload, a `change` had not ended after 150 s. | Its second machine had no idle time to plan in. The streams went on. | A known issue |
| `events` dated stalls up to 3 s off, listed one that the saved times do not show, and lacked one of 4,186. | All but one stall, which was half a second early, were under overload. They were not traced. | A known issue |
| `status` took 1.3 to 3.2 s, in 4 of the first 1,502 calls, leaving out those while the rig itself was starved. | Each came during a change. Around the two longest, hosts reported late disks and a supervisor stood still. | A known issue |

Under overload the rate was low, lamps fell with no other fault, and the alarm `unchecked` came, as the manual says.

Four complaints were the rig's own. It took the new event `plan` for an end, did not know the words `pulse or set` in `events`, expected 50 Hz of a cycle that `plan` rightly put at 25, and judged a restored run's Modbus writes by the old run's inputs.

Three trials of `delete-ports` all stood still for the same 60 s, as did sealing in an unrelated run. The machine's disk was probably swamped. Their logs were not kept, and the same seeds then passed.

## The scripts of earlier bugs

The scripts of table K ran on `b883124a`, in a copy with the changelog's upgrade steps: dated scans, the map in the plan, `--unprotect`, and the new last line of `repair`. Unchanged, 19 of the Modbus scripts pass only because `--map` is refused. Three scripts also needed a map or placement that the plan accepts.

**117 of the 126 held at once.** K145 lacked a library, and K165 and K166 still had the old line of `repair`. All three held once that was mended. The Modbus scripts, K124, K163, K165 and K166 ran again after the last fix, and all but K62 held. Six remain:

| Script | Why | The project's test |
|---|---|---|
| K62 fails | It moves an input away from all its drivers, which now latches one substitute by design. Its gateway does wait. | `a_pair_moves_in_two_changes_amid_trains_with_each_latched_once`, `a_move_that_keeps_no_driver_says_so_and_its_one_substitute_stands_for_a_held_train` |
| K84 cannot set up | It needs the binary of `18f93c1f`. | `upgrade/inputs_apart.rs`, of which one test is still expected to fail |
| K164 cannot set up | The same | `a_wiped_host_whose_bundle_has_such_a_plan_fetches_a_later_one` |
| K140 cannot set up | `revoke` now refuses its first step. | `a_stopped_host_that_missed_a_revocation_is_not_pruned_by_that_bundle` |
| K124 failed once in three runs | The link latched one substitute, probably by its age, and went on with Green until the train came four ticks later. The script takes any Red for a train. The loads above, whose links carry their ticks, never went back. | `a_train_that_the_standbys_linker_tells_of_first_is_followed_by_no_value_from_before_it` |
| K118 fails | See below. | |

**K118 compares young recorders with older ones.** It allows twice the memory of the first 35 s. With no load at all, three recorders had 118 MiB then and a peak of 237 by 250 s, so the control fails too if it runs for longer. With the busy loops, the peak was 247.
In a run of 19 minutes they rose to about 215 MiB in the first six, and to 240 in the next ten. That fits caches of 20 MiB or more in each, which fill sooner under load. We did not prove that, nor that the slow rise ends.
When the machine's disk then seemed to stall, they peaked at 987 MiB, and still had 607 a minute later.

**K163 depends on which end of the cut gives up its lead.** In 0.6.0 that was a race, and `b` lost in 6 of 16 runs. A host that leads nothing is excused its bad link, so `upgrade` then tries to restart it, and only the host's own refusal stops that. In this release all 13 runs took no step, probably because the hosts' numbers now decide which end leaves.
With `b` switched away first, both releases try the restart and are refused, 3 times in 3 each. No lamp fell in any of these runs, so the fall itself was not reproduced.

## The cases that 0.6.0 fails

All 16 that have a verdict hold, with the upgrade steps, except `podman-refuses-gateway` on a direct route. That is still refused with its remedy, and holds with `idle_ms`. The three scripts of the station now print the right answers.

| Case | Figure |
|---|---|
| A link that loses 82%; a slow medium | 49.8 Hz; 49.9 Hz, with no fall |
| Overload | 44.7 Hz, though its 80 controllers may no longer overload one core |
| A replay beside a small controller | gaps of 28 ms |
| A burst of inputs | 105 MB |
| 300 clients of the console | 49.5 Hz at the median |
| A site that returns, in all three ways | no era. The script needed two more hosts with controllers to get two zones, and now counts eras in `events`. |

## Second readings

- The fix for an ending Modbus gateway, `5639e743`, counts the watchdog from the last moment at which any write can be carried out. We found no path that exits 0 sooner. Its new tests cover the two that it deleted.
- The five changed tests of `events` are as strict for the new facts. So are those of the diagnosis, the console's 404, and the budget for compression. `one_id_resumes_many_signals_and_takes_in_those_that_a_change_has_added` replaces the check that several streams get no id.
- `await_nothing_goes_on` and `await_health` now pass over lateness, which 0.6.0 did not report or called `busy_host`. `--unprotect` is given only where a test removes that protection, and another test demands the refusal.
- The read-back of `efc95643` checks the record before each new one. Only the first record after a start has none to check.
- The helpers that forge format 9 only use its checksum, and every flipped bit of a stored file must still be refused.

## Chaos at the full rate

A release build of `58685f84` then ran this on 32 idle cores, and exited 0. The first try, which ended in `delete-ports`, had asked for 300 random faults.

    lockstep chaos --kind junctions --controllers 640 --standby --trains 320 --rounds 1 --faults 100 --seed 77

It kept every promise that it tried, through 157 faults and one change. All 29 million values that clients saw equalled the reference, and none of 4,243 trains was missed. The railway made 49.2 Hz when left alone, and 48.8 after the last fault.
The loss of a third of the system left a gap of 217 ms, which misses that trial's target of 200.

## Not covered

- Any target for speed, and real networks. Only `chaos` ran 640 controllers at their full rate.
- At 640 controllers: a change with standbys, repair, upgrades and copies of receipts.
- Areas, but for the scripts of table K. Serial gateways, and Modbus devices that are slow or refuse, likewise.
- OPC UA, the Rust driver, clocks that stand still, and flips in drivers or supervisors.
- Upgrades from an earlier release. The second binary was the first with one more byte.

## The earlier check: the flat engine, rest and repair by exchange

A model that wrote none of this code checked it on four cores, beside builds. The verdicts are model-labelled. The loads ran on the release build `0.6.0+a13666fb`, and the mends below came later.

### A recorded load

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

### Finds

| Find | Cause | State |
|---|---|---|
| `repair` gained 2 threads and 10 open files a second while it could not act. | Each opening of a client bundle left a thread that asked the hosts for moves until the plan changed. | Mended. The thread ends with the last clone of its `Cluster`. |
| A spare with a full disk passed for fit. This was found by reading. | The probe made an empty file. The test of that had been loosened. | Mended. A spare needs room for the history and 16 MiB, and the test has a nearly full disk again. |
| `events` lists a stall of 3 s, while no saved gap is over 0.4 s. | A host that a `change` goes on without is back before the switch. It runs the old plan, and finds the others silent. | [Mended since](operating-the-country.md#wrong-answers). It showed in two loads and in 1 of 2 aimed trials, and in 0 of 2 trials of 0.6.0. |

The leak probably explains [the spare that waited a minute](repair-by-exchange.md#open). The crash test opens the bundle every 50 ms, so it left hundreds of threads. Each of them asked for the moved host every second, at the waiting spare's address, where each handshake fails. The service's knock there has one second.
With the mend the test process has at most 27 threads, and the test passed with `STRIDE=1` in its one run. The earlier test program, against the mended product and beside a `chaos` trial, reached 615 threads and failed in just that way, in its one run. The six other tests that failed once share that process, and all passed after the mend. Their failures were not reproduced.

### A home with no drivers

A host was repaired onto a machine with no drivers. Its homes do lead at each new era, and the events show their standbys taking over within about 0.1 s. No input was substituted, since a leader that lacks a reading waits for that election.
That held in one trial each for the death of two recorders, of all three, a `change`, and the host's restart.

### The second reading of repair

- The rule for giving up a disk agrees with its model check. The check with the old disk first holds too, in 229,628 states. The model has one log, and takes the judgement and the exchange as one step, which the hosts' second look only approximates.
- CI runs both deep checks of repair, since it runs every ignored test of `quorum`.
- The cross-checker's head start is only a cache. No check rests on it.
- The two deleted tests of planning have nothing left to test. No test now shows that `redundancy_lost` stays up while a moved host lacks its drivers.
