# Work that is written, and has not landed

Each commit is in main's history, but not in its tree. Take it with `git cherry-pick`, and run what it lacks first.

| Commit | Does | Lacks |
|---|---|---|
| `f25a1e58`, `999ddd07` | The simulator [traces each lamp's age](where-the-age-goes.md), and tries levers against it | The removal of its trial constants, the lints, and a test |
| `d9bdfc24` | A recorder that catches up yields to its zone, and a small check of digests | Three tests of `quorum` fail, and [only narrow links need it](returning-site.md#on-full-machines) |
| `e22d707e`, `f41eb07a` | Switches for [priorities on a large machine](crowded-machines.md#on-an-idle-machine-of-32-cores) | A cure. The best row made 22 Hz with 2,500 controllers. |
| `22ff0be2` | The page's test of an alarm asks again for its past | A reason. The test failed once in 142 runs, and we did not see why. |
| `2e262f36` | Trace points for [the gap at a change](switch-without-supervisor.md) | A build |

## Checks that are still owed

- [Leaving for stolen time](stolen-time.md) is meant for bad rentals, and has run only on good ones. It gained nothing there, and sometimes filled a partner.
- `chaos` has not covered the [copies of receipts](proofs-beside-readers.md), and [the outside check](outside-check-0.7.md#not-covered) has done so only with nine controllers.
- [A starved machine](stolen-time.md#on-real-processes) still moves its leads, mostly for starved drivers. In CI's calm trial that once dropped 36,167 lamps, where longer time-outs had dropped 3,791.
- The whole suite has [not run without root](release-0.7.md), though 153 tests and the README's first command have. The data of 0.7.0 must be recorded before a format changes.
- Hosts no longer write the raw fact `leading`. A script that counted eras by it now finds none, and must count the kind `era` in `events --json`.
- These tests changed, and are in no other list. [A second reader](outside-check-0.7.md#second-readings) has seen them. The console's tests changed one 404's wording, and no longer assert that several streams get no id. The test of the journal's budget for compression was rewritten. Three tests of the diagnosis set a strain in place of `late_percent`, and `upgrade.rs` also accepts the cause `late_host`. `await_nothing_goes_on` ignores lines about lateness.
  The test of a flipped format and the helpers that forge files use the checksum of format 9, and tests that take a safe value or a driver away give `--unprotect`.
