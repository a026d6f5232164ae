# The checks of release 0.7.0

All ran on three cores beside builds, so none is a timing. "0.6.0" is `f04df5c6`.

## Has a stored format changed without a new number?

A user who goes back to 0.6.0 must get a refusal or the right values. Two methods were used, since the test of the store's digest sees only the journal and the checkpoint.

1. Every type that can be deserialized was compared between the two versions' sources, and so were the codings of entries, snapshots and ledgers.
2. 0.6.0 was run on data that 0.7.0 had run on.

| Suspect | Finding |
|---|---|
| The journal | Only the choice of which records to compress, and zstd's window, have changed. The digest in `store/format.rs` is that of 0.6.0. |
| Eras' reasons | They are in messages and in events, and on no recorder's disk. |
| Volumes | Blocks are packed sooner, into the same parts. |
| Links' ledgers | The bytes are the same, but a mark now names the link. 0.6.0 counts no train by such a mark. |
| Alarms, links' versions, the Modbus map | They are in `settings.json`, and are left out while empty. 0.6.0 refuses a key that it does not know, though it calls the file damaged. |
| Shares, planner's options, the past | They have format 9, which 0.6.0 refuses by name. |
| New kinds of fact | Pages of events have no number. 0.6.0 passes over those lines, lists a `gap` for them, and exits 1. |

So the store stays at 7. To raise it anyway was the other option: that would have taken away the way back, and guarded against nothing that was found.

## The upgrade, as a user

| Set-up on 0.6.0 | Then | Result |
|---|---|---|
| Five hosts, a wired pair, each with a JSON driver and a Modbus gateway, issued and revoked bundles, a `set`, a change, a `switch`, a cursor and a backup | the changelog's steps | Every value that 0.6.0 had exported was the same, and `verify` passed. The revocation held, the cursor went on, and the backup was brought up to date. Each track counted its trains, and one more for the break. |
| The same, with no safe value for the Modbus input | the same | Its streams stalled between `upgrade` and `change`, and `change` went round them. |
| The same backup | `bundle --from` with `--modbus` | All values were the same, and the lamps lit. |
| The same deployment | `upgrade --stop`, and back with 0.6.0 | It went on, and 0.6.0's `verify` passed. |
| Two areas with links | one area, the other, and a change of each; or back to 0.6.0 | Links were live between 0.6.0 and 0.7.0, and all values were the same. After going back, one controller latched four short substitutes in five seconds, whose cause was not looked for. |
| One machine with a gateway | `run --modbus` | It went on. 0.6.0 then refused the run. |

The first row ran on `b883124a`, `48a77939`'s code and `69fdc58b`, and the others on `b883124a`.

The shell blocks of 0.6.0's tutorial, its five guides for one machine, its runbook, and its guides to repair and operators were run on `b883124a`. Three blocks failed for lack of `"@taken_ms"`, and passed with it. The runbook ran only with it. The log of `repair` has other words. The changelog has both.
On busy cores, `why` also prints a line about a late host, which could have failed the manual's own test.

The wrong guess was that the way back would be a restore, as after 0.6.0. Only the trial showed that it is open until the first change.

## Should this release's data be recorded now?

No. An archive is named by the release's commit, and tests the *next* version: one test asserts that a backup's format has risen. `scripts/record-release` was tried on the 0.7.0 binary, and wrote its 1.4 MB. **The next change of a stored format must run it first.**

## Installing, and running without root

`scripts/package`, `cargo install --path` and `cargo install --git file://...` each gave all three programs. The package took 53 CPU-minutes from nothing, with `lockstep-opcua`. The install from git was given the checkout's flags, to share the dependencies' build, so a release build without them was not tried.
With a shared target folder, `--git` first installed the other checkout's programs without compiling anything. The workspace's crates had to be cleaned for a true check.

As `nobody`, with no real-time priority, `demo --controllers 40` checked all its values, and so did a short `chaos` from the package. The programs and tests had been built by root, so `cargo` itself did not run as that user. Of 153 tests of real processes, 150 passed, two skipped themselves, and [one hung](bugs/reader-hangs-at-its-first-rest.md). They included all of `upgrade`, `meanings`, `manual` and `standby`, and a sample of the others.

Later, `nobody` ran `cargo run --release -- demo` itself, in a fresh tree on eight cores with the crates already fetched. Its 640 controllers made 49.3 Hz, and every value was right.
