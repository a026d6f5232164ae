# W16: one dead Modbus device made the lead flap, and a gateway ended in service or could not start

Found by model-run outside testing of 0.4.0.

| Seen | Cause | Fix |
|---|---|---|
| 25 to 35 takeovers in 40 s, with one lamp device off | The leader's driver showed no pulse while it waited to connect. The standby's was not connecting, so it seemed the better one. | The driver goes on sampling during that wait, and during `connect_wait_ms`. |
| The whole gateway ended when a 17th unit of one controller first answered | A unit takes its seat at its first good scan, and any driver's error ended all. | Such a map is refused. A unit that finds no seat in service, because of other drivers or a change, loses only its own scans. |
| "Too many open files" with 640 devices | The limit was raised after the drivers had been opened. | It is raised first. |

An input that another driver owns still ends the gateway. That is how a second copy of it, started by mistake, is kept from the same lamps.

The tests are in `crates/lockstep/tests/field/modbus/crowds.rs`.
