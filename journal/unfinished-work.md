# Work that is written, and has not landed

Each commit is in main's history, but not in its tree. Take it with `git cherry-pick`, and run what it lacks first.

| Commit | Does | Lacks |
|---|---|---|
| `bcd3fc61` | A wide row is encoded once for all its readers. With 50 readers the sender took 1.5 to 1.8 ms for 3.0, but the control fell by 28% too. | Every suite with faults |
| `2a7372e0` | A relieved host stays away for two minutes, and moderate loss counts as a link's fault | A run on real machines, and the cause of two failures under load in the tests of `field` |
| `d9bdfc24` | A recorder that catches up yields to its zone, and a small check of digests | Three tests of `quorum` fail |
| `7badfd30` | An alarm for a Modbus unit that refuses or misses its writes. It also restores a bound that `a_new_leader_puts_out…` has lost. | The suites of `monitor`, `supervisor` and `service` |
| `87d59bd7` | A host that was cut off through a change no longer invents a stall | Its unit tests have not run |

## Checks that are still owed

- `protocol/src/audit/replay.rs` has had no second reader, and the idle standby no outside test.
- The reserve has been tested from outside only in the simulator, and the recorder's new elections not at all but on rented machines.
- `streams_go_on_while_the_link_between…` exceeded its 30 s in two of four crowded runs. Homes that are kept away, and the doubling waits, are suspected.
- Hosts no longer write the raw fact `leading`. A script that counted eras by it now finds none, and must count the kind `era` in `events --json`.
- These tests changed, and are in no other list. Three tests of the diagnosis set a strain in place of `late_percent`, and `upgrade.rs` also accepts the cause `late_host`. `await_nothing_goes_on` ignores lines about lateness.
  The test of a flipped format and the helpers that forge files use the checksum of format 9, and tests that take a safe value or a driver away give `--unprotect`.

## An ending gateway left a Green

`no_head_shows_two_aspects_or_stays_lit_if_a_write_is_held_back…` failed in one of three runs: two gateways exited 0 on SIGTERM, and a Green was still lit. Reading gave two causes. With those mended, it still failed in one of four runs side by side, and reading gave a third.

- A gateway whose lead had lapsed for a moment had nothing to write, and so ended at once. It now waits for the lead, or for the watchdog.
- One safe write ended it, even right after a Green that had gone unacknowledged and that the device might yet carry out. It now repeats the safe values for as long as it does after a takeover.
- A Green that was lost with its connection was to be sent again, and so counted as no failure. If the write before it had only safe values, the gateway took its lamps for safe and ended.

That fix has had no second reader. A reading of the rest found these, none of them reproduced or mended:

- A device that closes the connection at each write, carries the write out late and answers reads never counts as failing (`time_out` in `cycle/answers.rs`).
- The audit's replay drops a log that fails to recover, and may then confirm its zone (`audit/replay.rs`), as the release did. It should report that log as short.
- `end_gateways` of `modbus/random.rs` accepts a dark head even with one gateway, where it demanded Red. The Modbus simulation now gives every lamp a watchdog, and `such_a_gateway…`, `a_late_green…` and `values_that_change_during_each_look…` have other times. No list has those changes.
