# One write sets all of a unit's lamps

## Problem

Five of the sixteen known wrong answers had one cause. A unit has one watchdog, any write feeds it, and a write set only some of the unit's lamps. So one lamp's write could keep another lit: that of a dead gateway,
of a row that one host's map lacked, or of a second request. We had patched each case with heartbeats, doubts for each unit, rescues, inherited lamps, a registry of running gateways and a check for rivals.
Each patch inferred what the other writer had left, and the last ones caused a regression.

## Options

| Option | Verdict |
|---|---|
| A digest of each unit's rows in the heartbeat | Argued. It mends one row of five, and adds a rule. |
| The map is in the plan, and every write sets all lamps from one leader | Built. [We had rejected it](bugs/n-split-leads-feed-one-watchdog.md) because it refuses a device with 16 heads of four controllers. But those outputs can be placed on one, and the refusal prints the rows. |
| A deposed gateway writes the safe values once, as before | Argued. It keeps the invariant, but needs word of the other gateway, and was the cause of every fight and of the blink at each cut link. It now falls silent. The cost is that a pair with no leader shows what the watchdog leaves. |
| Switch off any address between two lamps | Argued. An unmapped coil may be another system's. The user declares it as a spare. |
| A gateway whose range has shrunk stays silent for one watchdog time | Argued. A new gateway cannot know the last range, and the silence drops the unit's other lamps. The plan knows both maps, so it refuses, and prints spares with the old safe values. Two changes within one watchdog time, with no write between them, would still get past that. |
| Refuse an output that holds on a unit with lamps | Argued. A point machine beside its signal is common. Such outputs lie at the ends of the range, and the write is cut short before one that has no value. |
| Write an output that holds by itself, just after the lamps | Argued. It is safe with a deadline, but needs a second proof. |

With the invariant, the *margin* had no job left. It was the time in which a living gateway could replace a value, and the rule for the watchdog is stricter for every ordinary device. We deleted it, with its two deadlines.
A refused write used to be halved until the sound heads had writes of their own. That is gone too, so a pulled module now costs its whole unit.

## Late writes

Through a tunnel, a pulled cable lit an old Green at 12 of 12 pulls, since [the kernel's fuse](modbus-kernel-queues.md) spoils only a packet that nobody has copied.

| Option | Verdict |
|---|---|
| Make a late write harmless | We found no way in plain Modbus. A request has no time or sequence that a device checks, and the reset of its connection queues behind it. |
| Declare the route direct, and look | Built. The gateway asks the kernel for the route and the link's kind, and sets a hop limit of 1. It does not exit on a detour, since a cable that is out can make the default route match for a while. |
| Declare that the device drops an idle connection | Built. Our first thought missed that a connection's last handshake packet can be held up along with its first write, and that a held request starts the idle time anew. So a lit write follows an answer, and a read is sent first if need be. |
| Drop the fuse | No. On a direct route it is all that spoils a write in the queue for ARP. A device with `idle_ms` needs no fuse, so that is the way to run under Podman. |

## What went wrong on the way

- With its writes waiting for a late lamp, a device with no inputs asked only its dead unit. That looked like a silent connection, and the wait after connecting tripped the sound units' watchdogs. The simulation found it at seed 173. The spare slot now waits too.
- The gateway first left its report of faults among the ports. The supervisor took the removal of that file for a lost port, and restarted every node.
- The plan's check of records first joined an input record's fields whether a gateway or the feeder had them. An existing test caught that.
- A refusal first printed `f` for the element `f[0]`, which a more specific row of the placement then overrode.
- We deleted the rule that a missed write is followed by safe values, since it dropped lamps at every lost packet. But a device that carries out each write after its time-out was then fed with late Greens for ever.
  An old test of real processes caught that. Safe values now follow once no write has been answered for the watchdog's time, when a sound device has put its lamps out anyway.
- Open: with `MODBUS_SEEDS=2000`, seed 646 of `one_unit_that_keeps_dying…` leaves a sound unit unfed for 509 ms. The device has five units, no inputs and a `connect_wait_ms` of 150.
  We guess that the dead unit's time-out is the only request while the others wait for late lamps, so that the connection is taken for silent. That costs a needless fall, and no wrong value.

## An ending gateway left a Green

Two gateways exited 0 on SIGTERM with a Green still lit, in one of three runs of `no_head_shows_two_aspects_or_stays_lit_if_a_write_is_held_back…`. There were three causes: a lead that had lapsed for a moment, a Green
that had gone unacknowledged, and one that was lost with its connection. The first fixes noted each way in which an answer can be lost, in three fields. Now one field is set when a lit write *leaves*, and cleared by
an acknowledged write that left a lease, a time-out and a delivery later. No path of an answer can miss that. The cost is that a gateway with a lamp lit always repeats Red for that long before it ends, which is 160 ms with usual times.

That was not all, and the same test failed once more. The first three causes had been found by reading, so this time we ran only the failing step, ten copies at once on four cores, with a trace of the device's writes.
It failed in 1 of 112 runs. The unit held the last Green for 60 ms and gave no answer. The lead lapsed during that time-out, so no Red followed. The gateway waited for the watchdog, but counted from when it had *sent* the write,
and was gone 11 ms or more before the trip. Asking what else feeds a watchdog, or ends a gateway, gave three more ways to exit 0 with a lamp lit: a refused Red, a predecessor's Green, and a SIGTERM just as the map changes.

Now `Cycle::lit_until` is the one answer. While a block is in doubt, that is its last write of any kind, plus a lease, a time-out, a delivery and the watchdog. No gateway exits 0 before then, also for a device that it has given up.
Two tests in the simulation and two on real processes fail without it. It costs a time-out and a lease more at an end with no lead. Such a head shows what the watchdog leaves, which is dark unless that is set to light Red.

With `5639e743`, that step passed 631 times of 631, and the four tests of `random.rs` 25 times each. Those ran under `nice`, which the first 112 did not, so the deterministic tests are the better evidence.
Without `nice`, four or ten of those tests at once on four cores gave up waiting in 14 of 22 runs, and broke no assertion about a lamp. On so few cores the nodes take real-time priority, and starve the test's own devices. Ten of the 14 also met a swamped disk.

A write that is lost with its connection was sent again and counted as no failure, unless the connection before had failed too. With `idle_ms`, the read before each lit write was answered, and so cleared that count: the
gateway sent Greens for ever to a device that carried each out late. Such a write now counts as failed, and one of a failing block is not repeated. The simulation has a test of that, and of the lost
Green at an end. Both fail on the cycle from before these fixes.

## Unfinished

- A direct route still needs `vmsplice`, so under Podman only a device with `idle_ms` works.
- `changes_under_traffic…` has its lamps on one controller for each device, and is still ignored. It has not been run since, nor has `scripts/bench-modbus`.
- A lamp two wires from its sensor still falls at some restarts. We killed each of three controllers 12 times, with the default limit, on a busy machine. With a watchdog of 300 ms it fell at 2 of 36 restarts,
  and at 1 of 36 in a second run. With 250 ms it fell at 1 of 36. Release 0.6.0, run beside the last two with 300 ms, fell at 5 of 36. We have not found the cause of the remaining falls.
  A later run on three cores beside a build had 0 of 36 with 300 ms. Its gaps were 59 to 118 ms, and its values up to 202 ms old, against 60 in calm running. That watchdog lets a value of 195 ms be written, and the write may
  wait about 250 ms for one. So a fall should take a restart of about 380 ms, or values that stay that old.

## Checks on real processes

| Case | Old Greens |
|---|---|
| A tunnel with `idle_ms`, 6 pulls of its cable | None |
| A tunnel that is declared direct | None, since only safe values were written |
| A direct cable, 8 pulls | None |
| A paused gateway whose kernel resends, 3 trials | None |
