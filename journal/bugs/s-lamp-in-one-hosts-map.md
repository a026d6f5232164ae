# Open: a lamp that only one host's map has can stay lit for good

Model-run outside testing added a lamp to a unit, and restarted one gateway of the pair with the new map. The lead moved there by itself, since that host had more lamps. When that gateway or its host died, the new lamp stayed
Green in front of a train for as long as the trial waited, which was 8 and 15 s. That happened in 7 of 7 runs, and with `4187ddea`. With both gateways restarted, it was out within 177 ms.

## Cause

A rescue covers only the heads of the gateway's own map, while its writes feed the watchdog for all lamps of the unit.

## Options

We argued these, and built none, since none was sure in the time that was left before the release.

| Option | Verdict |
|---|---|
| After a takeover from drivers with other wiring, write nothing until the watchdog has tripped. | The wiring is one digest of all of a controller's living drivers. It also differs while a driver starts, once one has died, and for a repeater that only one host has. Each such takeover would darken all units. With split leads, the gateway feeds the watchdog with no takeover. |
| Light no lamp that the standby's gateway lacks. | The digest does not say which lamp or which unit differs, so one more repeater would keep all lamps out. |
| Tell the other host a digest for each unit. | That is likeliest to be right. It changes the protocol, and a status has no room. |

We ran the manual's order for editing a pair's maps once, and then killed the leader's gateway. The new lamp was out after 175 ms.

## Test

`a_dead_gateways_lamp_is_put_out_although_the_other_hosts_map_lacks_it` in `crates/lockstep/tests/field/modbus/watchdogs.rs` is expected to fail.

[One write for all of a unit's lamps](../modbus-one-write.md) has since removed the cause, and these tests with it.
