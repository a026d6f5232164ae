# W4: between two Modbus requests, a head showed an aspect that its stream never had, or two at once

Found by model-run outside testing of 0.4.0.

## How it showed, and why

The gateway turned coils off in one sweep and on in the next, and took that for one step.

| Map | Seen | Cause |
|---|---|---|
| Red and Yellow coils apart, Green when both are off | Green at each change | Nobody asked what the state between two writes means. |
| Slow is two coils, Clear one of them, `writes=single` | Clear between Stop and Slow | The same. |
| Red and Green apart, and a busy device | both on | The second sweep did not wait for the first to be acknowledged. |
| The same, at a new connection | both on | A waiting coil of unknown state was written as wanted, along with its neighbour. |
| Red on one device, Green on another | both on | Each device has its own cycle. |

## Fix

A coil goes on only in the same request as its head's other coils go off, or after the device has acknowledged that. A waiting coil of unknown state is left out of
the request. So each state on the way is a part of the old value's coils, or of the new one's.

`layout.rs` refuses a map on which such a part is itself an unsafe value, and one whose coils for different values are on different devices. Reading found one
more way to part a head: two lamps with interleaved coils share a request, which is cut while one of them is the other host's. They are judged as split too.

## What was weighed

- Refusing every output on several units or devices would have broken repeaters, which are safe by themselves. They are told by their coils: one unit has all
  kinds, and the others repeat some. Red on one unit and Green on another of the same device still work, as one head.
- Some refused heads have an order of writes that passes only through states with no meaning. What a real head shows in those is unknown, and an interrupted
  change would need a path from each of them. So they stay refused.
- Writing "off" to a waiting coil of unknown state is simpler, but darkens a sound Green at every handover.

The first test refused six of every seven writes, which fell in step with the seven writes of a cycle, and starved one request for ever.

## Writes out of order

The order holds only within one connection. Three things broke it, and each left two coils on until the next repeat.

| Writer | Fix |
|---|---|
| The other host's gateway, at a handover that blinks | No order of one gateway's writes helps: each can see the other's coil go off, and then light its own. So such a head is refused on a gateway that serves one instance of a pair. One that a change drops or pairs gets its safe value. |
| A write that got no answer | No other coil goes on for [as long as that write is doubted](n-lost-writes-that-are-not-doubted.md), and until its own has been turned off anew. |
| [The watchdog](n-coil-lit-beside-the-watchdogs.md), in a pause of the gateway | The write is not sent. |

We weighed refusing every head that takes several requests. That would shut out all devices with only function 5, and for a gateway that is alone it gains nothing, as the next section shows.

## Not fixed

A write that has left the machine cannot be called back. If the device or the network holds it until the watchdog has tripped, it lights its coil beside the safe
value's. On a head that takes one request, the same write would show its aspect alone, which is no safer. `known_issues.rs` shows it.

Modbus has no conditional write of a coil, and no standard way to read a watchdog. Not repeating a coil that is on would make it rarer, but leave its first write, and a head dark for good after a unit's unseen restart.
A write is sent within 350 ms of the last, so a watchdog that is longer than that and `answer_ms` never trips ahead of it. The manual now says so.

## Cost

Some maps that started are refused, with the remedy. With standbys, that includes every head of several aspects on a device that has `writes=single`. A device that refuses to turn a coil off keeps the head at its old value, or dark.

## Tests

`crates/lockstep/tests/field/modbus/heads.rs`. `random.rs` beside it judges random maps on misbehaving units.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). A head that takes several requests is refused, so a late write sets all of its coils. Test: `a_head_that_takes_several_writes_is_refused_before_any_with_one_gateway_or_two`.
