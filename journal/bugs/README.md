# Bugs

The letters and numbers are those of the list that outside testing of 0.4.0 made. [Open bugs](open.md) has those for which no fix has been tried, and the leads.
[Costs](costs.md) has what the fixes cost together.

## Saved history

- [H1: a disk from an abandoned history brought its floor and its model state](h1-abandoned-floor.md)
- [H2: one old `past.bin` made the checker seal a wrong state](h2-old-past-changes-state.md)
- [H3: one flipped bit, a stop and a resume lost saved ticks on all three disks](h3-chain-with-a-hole.md)
- [H4: a missing or old `opening.bin` spoiled all three disks, or drove lamps while nothing was saved](h4-files-not-tied-to-their-plan.md)
- [H5: a prune mark that was put back alone still hid ticks](h5-prune-mark-put-back-alone.md)
- [H5: a prune mark spread to other zones and histories](h5-prune-mark-spreads.md)
- [H6: `run` and `change` deleted a backup, and other folders that they had not made](h6-deleted-what-it-had-not-made.md)
- [H7: a repeated backup dropped outputs that only it still had](h7-backup-after-prune.md)
- [H8: `backup` and `verify` exited 0 on a backup with a lost or damaged volume](h8-backup-unrestorable.md)
- [H8: a backup without `past.bin` passed `verify`](h8-backup-without-its-past.md)
- [H9: `bundle --from` went on from old data](h9-goes-on-from-old-data.md)
- [H10: an upgrade freed a held lock, or passed a saved value that differed](h10-upgrade-changes-meaning.md)
- [H11: damage to a journal's last record passed for a torn write, and a saved tick was made anew](h11-damaged-last-record.md)
- [H11: a wiped host counted as whole, if it had missed the last change](h11-wiped-host-counts-as-whole.md)
- [H12: copies were lost or never made while `status` said healthy](h12-copies-not-made.md)
- [H13: copies of a stopped deployment showed ticks that were never saved](h13-copies-show-unsaved-ticks.md)
- [H14: hosts that were put back, or begun again from an old copy, made saved ticks anew](h14-put-back-hosts-and-a-second-begin.md)
- [H15: recorders that are put back with their memory could save ticks anew](h15-recorders-put-back.md)
- [H16: events stopped being copied, and an upgrade lost the last ones](h16-events-not-copied.md)
- [H17: with `--keep`, a change dropped the evidence of a wrong value](h17-change-drops-a-wrong-value.md)
- [H18: with one abandoned disk, `run` and `export` spun for ever](h18-abandoned-disk-hangs.md)
- [H19: one old or damaged file kept a host out for good, or a deployment from beginning](h19-one-file-keeps-a-host-out.md)
- [H20: a run that had filled its disk could not be read or pruned, and a prune as root stopped a recorder](h20-full-disk-and-prune.md)
- [H21: a run of 0.3.0 could not be upgraded if an earlier model of it was now refused](h21-upgrade-blocked-by-earlier-model.md)
- [H22: an interrupted `change` or `replace` made `bundles` unreadable](h22-draft-passes-for-a-host.md)
- [H23: `prune` made a paused recorder's late times permanent](h23-prune-seals-late-times.md)
- [H24: with `--keep`, earlier plans were never dropped](h24-earlier-plans-never-dropped.md)

## The wayside

- [W1: one resume with `--inputs`, or one flipped bit, took the sensors out of the field for good](w1-field-inputs-forgotten.md)
- [W2: at a resume, a refused driver took an input from its owner](w2-owner-loses-input.md)
- [W3: a Green stayed on under a saved Red after a handover, or while no instance led](w3-green-stranded-at-a-handover.md)
- [W4: between two Modbus requests, a head showed an aspect that its stream never had, or two at once](w4-heads-between-two-writes.md)
- [W5: a Green outlasted its age limit, or the gateway, on a Modbus device that answered](w5-green-outlasts-its-limit.md)
- [W6: after a handover, both hosts wrote one lamp for ever](w6-two-writers-for-good.md)
- [W7: a change that moved a controller lost the trains of its pause](w7-trains-lost-in-a-move.md)
- [W8: a held train or failure was lost with whoever held it](w8-trains-lost-with-their-holder.md)
- [W9: a train that only the standby's driver reported was dropped](w9-train-seen-only-by-standby.md)
- [W10: a reading of -5 was latched as 2^64 - 5 after a change](w10-kept-reading-changes-sign.md)
- [W10: a record was torn between two Modbus requests](w10-record-torn-by-requests.md)
- [W11: trains were invented on a Modbus unit that answered every request](w11-trains-invented-on-a-sound-unit.md)
- [W12: a takeover, a restart or a change latched a train again](w12-trains-latched-twice.md)
- [W13: a blocked stderr or terminal hung a driver with Green as its last word](w13-blocked-output.md)
- [W14: after a machine's clock stood still, ages were too low](w14-ages-after-a-frozen-clock.md)
- [W15: a driver was cut off in silence](w15-driver-cut-off-in-silence.md)
- [W16: one dead Modbus device made the lead flap, and a gateway ended in service or could not start](w16-one-device-upsets-the-gateway.md)
- [W17: a resume took a `--max-age-ms` that a first start refuses](w17-resume-skips-the-age-check.md)
- [W18: lamps fall at a change, and calm running has needless takeovers](w18-lamps-fall-with-no-fault.md)

## The model

- [M1: arithmetic on constants lost its exactness through an update or a `pre`](m1-constants-lose-exactness.md)
- [M2: a comment chose the main node, and a property swallowed the next statement](m2-comments-and-skipped-text.md)
- [M3: a safe value, a range of controllers and a moved part were misread in silence](m3-files-misread-in-silence.md)
- [M4: one unexplained mismatch with Kind 2, and a recoding that `change` can miss](m4-what-cannot-be-known.md)
- [M5: a valid model panicked `change`, could not be backed up, or had its plan refused](m5-valid-models-that-failed.md)
- [M6: a model within the limits aborted `run`, or hung `check`](m6-input-within-the-limits.md)
- [M7: `change` promised a stream that stayed stopped, and halted the railway on a short file](m7-change-misreports-and-halts.md)

## Recovery

- [D1: a late host, an interrupted `change` and one death stopped everything](d1-late-host-and-a-death.md)
- [D2: a second `change` stopped the railway while a host was down](d2-overlapping-changes.md)
- [D3: data from an undone change stopped the true hosts, and old disks were not repaired](d3-data-from-an-undone-change.md)
- [D4: after a `change` that was killed once it was decided, `replace` or `bundles` no longer worked](d4-bundles-left-behind-by-a-change.md)
- [D4: a killed run refused the model that had been decided, if a client looked at it](d4-busy-disks-pass-for-no-decision.md)
- [D5: with one recorder down, every change failed and stopped the streams for 4.7 s](d5-first-recorder-down.md)
- [D6: `change` held a region that was ahead for as long as it was ahead, even once it was doomed](d6-change-holds-a-region.md)
- [D7: recovery never ended on a slow link](d7-slow-links.md)
- [D8: takeovers backed off for minutes](d8-takeovers-back-off.md)
- [D9: a controller that died as it started hid its saved ticks](d9-controller-dead-in-mid-start.md)
- [D9: with one recorder's host dead, a second recorder could not restart](d9-second-recorder-cannot-restart.md)
- [D10: a leader that was cut off from its neighbours or its feeder was never replaced](d10-cut-off-leader.md)
- [D11: forged handshakes stalled streams, and a replaced host's certificate went on working](d11-strangers-and-old-keys.md)
- [D12: `restart` hit another run, and one node's crash ended all](d12-wrong-run-and-early-crash.md)
- [D13: one burst on a busy link began an overload that fed itself](d13-overload-feeds-itself.md)
- [D14 and D15: rates and gaps that are missed on small hosts](d14-small-hosts.md)

## Answers

- [A1: `watch` skipped saved ticks, or ended in mid-run, and exited 0](a1-watch-skips-ticks.md)
- [A2: a window by time moved in silence, and `export` had holes after `prune`](a2-windows-move.md)
- [A3: a client that resumed was not told of another history](a3-cursor-not-told.md)
- [A4: the checker stood still unseen, and `status` said healthy over a broken `assert`](a4-checker-stands-still.md)
- [A5: the counts of `status` and `export` fell](a5-counts-fall.md)
- [A6: a cursor reported a loss that never was, or repeated minutes of values](a6-cursor-false-loss.md)
- [A7: one `export --times` locked all three recorders against other clients](a7-times-blind-recorders.md)
- [A8: a far client never learnt of a change, and one silent host delayed clients](a8-far-client-misses-a-change.md)
- [A8: `bundles/reader` lost the deployment once every host had been replaced](a8-reader-loses-the-deployment.md)
- [A9: readers failed at a change, and `watch` failed or hung at a run's end](a9-readers-fail-at-a-change.md)
- [A10: the console said "the run has stopped" while the railway ran](a10-console-says-stopped.md)
- [A11: with one host paused, the page struck out sound values, and lost contact with the console](a11-page-with-a-silent-host.md)
- [A12: events and the page's past were false or missing](a12-false-history.md)
- [A13: the page drew `RedYellow` as yellow, and had other small faults](a13-page-details.md)
- [A14: `watch` said that every copy of a volume was missing or damaged, and nothing was lost](a14-unreadable-is-not-lost.md)

## Tests

- [Q2: deep checks that nothing ran, and tests that skipped themselves unseen](q2-checks-that-never-ran.md)
- [Q3: a recorder that was being filled might never rejoin](q3-recorder-never-rejoins.md)
- [Q3: the train checks of `chaos` excused any lapse of 60 ms](q3-train-checks-excuse-lapses.md)
- [Q4: an hour with no standbys was untested, and its record might not fit in memory](q4-an-hour-without-standbys.md)
- [Q5: the manual contradicted itself in 19 places](q5-manual-contradicts-itself.md)
- [two tests failed for the user `nobody`](n-tests-fail-as-nobody.md)

## Found during the fixes

- [a host whose addition was given up threw out the next one, or could never be added](n-abandoned-addition.md)
- [a spare host that `change` added never found the plan again after losing its data](n-added-spare-never-rejoins.md)
- [closing a gap in one log could take another history's values in a second](n-adopted-chain-mixes-histories.md)
- [an `afresh` row freed a held lock of another name](n-afresh-frees-another-lock.md)
- [a write that took less than `answer_ms` left a Green on, or lit it beside a Yellow](n-answer-ms-not-waited-for.md)
- [at the defaults, `answer_ms` takes a lamp's time for a takeover](n-answer-ms-takes-the-spare-time.md)
- [a backup that had waited for another overwrote it](n-backup-overwrites-the-one-it-waited-for.md)
- [`backup --out` on an empty mount point filled the wrong disk, and then failed](n-backup-to-a-mount-point.md)
- [a value in a carry file did not reach its variable's copies](n-carried-value-misses-a-copy.md)
- [drivers trusted whatever catalogue they found](n-catalogue-trusted-as-found.md)
- [after files in `/dev/shm` were deleted during a change, a node that died never came back](n-cells-deleted-in-a-change.md)
- [a `change` that began during a resume named the wrong cause](n-change-at-a-resume-names-another-cause.md)
- [after a change, a stream that had ended counted ticks that it never had](n-change-counts-unsaved-ticks.md)
- [a change ended a stream with an undefined value of the old model](n-change-ends-a-sound-stream.md)
- [a change forgot that a recorder was written off](n-change-forgets-a-write-off.md)
- [a host that fell silent held up a change, or the railway](n-change-waits-for-a-silent-host.md)
- [`changes=true` left out the first value after a gap](n-changes-skip-value-after-gap.md)
- [a call with no state showed its default once it had gained a clock](n-clocked-call-forgets-its-output.md)
- [a coil was lit beside one that the device's watchdog had lit](n-coil-lit-beside-the-watchdogs.md)
- [`status`, `export`, `replay` and `backup` had fewer ticks than a `watch` had shown](n-counts-behind-a-watch.md)
- [N: a cursor was told that a tick was gone which had never existed](n-cursor-false-loss-for-ended-stream.md)
- [a cursor reported a loss where a gap ended at the floor](n-cursor-false-loss-in-a-gap.md)
- [`/v1/status` counted fewer ticks than an earlier `status`](n-api-status-counts-behind.md)
- [a `replace` at the end of a `change` could spoil that host's bundle](n-replace-beside-change-spoils-a-bundle.md)
- [a cursor forgot all that it had printed before a gap in its stream](n-cursor-forgets-before-gap.md)
- [a resumed `watch --cursor` stood still 5 s in every 6 while a zone was down](n-cursor-held-up-by-another-zone.md)
- [a running `watch --cursor` lost the ticks between a change of a type and its undoing](n-cursor-skips-undone-type-change.md)
- [a cursor was not told that its Yellow ticks were now Green](n-cursor-takes-green-for-yellow.md)
- [a cut between a controller's two hosts stalled it for good](n-cut-between-two-instances.md)
- [a recorder that cannot reach a quorum keeps all others from opening an era](n-cut-off-recorder-blocks-eras.md)
- [one flipped bit in a run's copy of its input file stalled it for good](n-damaged-copy-of-inputs.md)
- [a backup whose own last volume was damaged could not be brought up to date](n-damaged-end-of-a-backup.md)
- [a damaged cell in a node's own port stalled its streams for good](n-damaged-port-stalls-for-good.md)
- [a Green outlasted its limit in the wait after connecting](n-connect-wait-leaves-green.md)
- [requests to a dead unit filled a serial line, and kept another's Green on](n-dead-unit-fills-a-serial-line.md)
- [after a dropped connection, a head showed Red and Green](n-dropped-connection-lights-two-coils.md)
- [after one slow answer, a sound Modbus unit was not asked, and its Green stayed on](n-slow-answer-mutes-a-sound-unit.md)
- [a device that closed after every few answers was never lit or read](n-recycled-connection-starves-a-device.md)
- [one slow answer made the waits for silent units invent a train](n-slow-answer-lengthens-waits.md)
- [repeats for slow Modbus units starved a scan, with no fault](n-repeats-starve-a-scan.md)
- [Modbus heads with a unit for each colour stayed dark](n-heads-across-units-stay-dark.md)
- [a silent Modbus connection was kept while its Greens grew too old](n-silent-connection-kept.md)
- [two ditto marks swallowed a row](n-ditto-marks-swallow-a-row.md)
- [the gateway tore a record once a change had dropped its middle field](n-dropped-field-tears-a-record.md)
- [An input that a change brought back got its reading from before it was dropped](n-dropped-reading-comes-back.md)
- [two gateways fought over a lamp that fell ahead of its time](n-early-fall-starts-a-fight.md)
- [just after a resume, a train that the standby had told of was missed if its host died](n-early-question-is-dropped.md)
- [a run whose streams had all ended could never be mended](n-ended-run-cannot-be-mended.md)
- [an `export` of a stopped run failed if the run resumed slowly meanwhile](n-export-fails-at-a-slow-resume.md)
- [a new lock saw a false edge at a `change`](n-false-edge-in-a-new-lock.md)
- [`history_damaged` was raised with no damage](n-false-history-damaged.md)
- [a far `set` never got in while a near client kept setting its input](n-far-set-starves.md)
- [The first fixes for lost trains invented some, and stalled beside a dead standby](n-faults-of-the-first-watch-fixes.md)
- [a feeder that had never heard its instance took a `set` as if that led](n-feeder-vouches-for-unheard-instance.md)
- [`lockstep field` exited 0 with Green as a lamp's last value](n-field-ends-on-a-green.md)
- [a host that missed the change which gave it its first recorder counted as a lost disk](n-first-recorder-counts-as-lost.md)
- [N: a new Modbus gateway lit more lamps than it could put out in time](n-first-round-lights-green.md)
- [`change` failed with "is gone" under a short `--keep`](n-floor-overtakes-a-change.md)
- [`--keep` never cleared the disk of a recorder that a change had taken away](n-former-recorder-keeps-old-ticks.md)
- [a host with a full disk could not start its controllers](n-full-disk-keeps-controllers-down.md)
- [a bundle of a given-up addition was taken for the host's](n-given-up-bundle-taken-for-the-hosts.md)
- [a Modbus unit that lost answers invented trains on a slow neighbour](n-haste-blinds-a-sound-unit.md)
- [a higher `--max-age-ms` lit a Green again that had fallen](n-higher-limit-relights-green.md)
- [an HTTP `set` whose client had given up was latched after a later one](n-http-set-outlives-its-client.md)
- [`status` said `healthy` while one recorder's disk hung](n-hung-disk-is-healthy.md)
- [an event's id was ignored once its stream's name was an array's](n-id-of-a-name-that-is-an-array.md)
- [a `watch` missed a `stop`, and never ended](n-lagging-watch-misses-a-stop.md)
- [a Green that was printed after a takeover stayed on for good](n-late-green-after-a-takeover.md)
- [a repeated mark had recorders set their true disks aside](n-late-mark-sets-disks-aside.md)
- [a `set` that had timed out landed after a later one, and undid it](n-late-set-undoes-a-confirmed-one.md)
- [a train that only the standby had seen was taken for an earlier one, or dropped in a move](n-late-train-taken-for-an-earlier.md)
- [N: a running `watch` went on into a restored history](n-live-watch-splices-restore.md)
- [`change` freed a lock in two equations when it became a call](n-lock-in-two-equations.md)
- [`change` freed or swapped locks whose routes moved in an array](n-locks-moved-in-an-array.md)
- [a deployment of one host could not start if `opening.bin` or `settings.json` was damaged after a change](n-lone-host-loses-its-plan.md)
- [Modbus writes that were lost and not doubted](n-lost-writes-that-are-not-doubted.md)
- [a move hid trains that only the standby saw just after it](n-move-hides-a-standbys-train.md)
- [a move dropped the trains that its new host had seen](n-move-drops-the-new-hosts-trains.md)
- [a move drops a train that only the old host's driver reports at its end](n-move-drops-the-old-hosts-last-trains.md)
- [after a move, a standby that had been away repeated logged trains](n-move-repeats-an-absent-standbys-trains.md)
- [`change --field` dropped the trains in scans that it had accepted](n-new-field-input-drops-early-trains.md)
- [a restart of a move's new host drops the trains that only its driver has seen](n-new-hosts-restart-drops-its-trains.md)
- [one slow host made a move take its new host's train for an earlier one](n-slow-survey-hides-a-train.md)
- [a slow host makes a move repeat trains from after the staging](n-slow-move-repeats-trains.md)
- [a move's second attempt forgot the host that had spoilt the first](n-retry-forgets-a-silent-host.md)
- [a move's second attempt dropped the trains that its new host had seen in the first](n-retry-drops-the-new-hosts-trains.md)
- [a move's second attempt makes a new host's driver forget the inputs that it has named](n-retry-forgets-named-inputs.md)
- [a leader that had missed a move ignored the trains that its new standby was given](n-returning-leader-ignores-a-moved-train.md)
- [a paused driver's train was taken for an earlier one](n-paused-driver-loses-a-train.md)
- [after a new era, a train whose tick was lost passed for logged](n-era-hides-a-lost-latch.md)
- [a new call freed a lock that held itself through it](n-new-arrow-frees-an-old-lock.md)
- [a new edge detector saw an edge that never was](n-new-delay-sees-false-edge.md)
- [a new lock that its first tick would set began free](n-new-lock-misses-its-first-tick.md)
- [a new lock behind two arrows takes no value](n-lock-behind-two-arrows-takes-no-value.md)
- [the row that kept a lock let a new `pre` free it](n-row-that-keeps-a-lock-frees-it.md)
- [a lock that no stream had read was freed when one did](n-unread-lock-is-freed.md)
- [a timer that was recoded beside another edit expired early](n-recoded-timer-expires.md)
- [a value for a lock reached only its reader's `pre`](n-value-reaches-only-a-reader.md)
- [a call that lost its clock before it had run skipped its first tick](n-unclocked-call-skips-its-start.md)
- [`change` freed a lock that moved, if a `pre` of it remained](n-moved-lock-leaves-a-pre-behind.md)
- [`change` gave a new lock a copy of an old one's state](n-new-lock-took-old-state.md)
- [`lockstep field` left a lamp at its old safe value](n-new-safe-value-not-told.md)
- [a new stream's timer began expired if any stream was dropped](n-new-timer-starts-expired.md)
- [after a restore and a `prune`, no backup could be made](n-no-backup-after-restore-and-prune.md)
- [`change` exited 0 with no word, while a host had no room to switch](n-no-room-to-switch.md)
- [a copy of `bundles` from before a host came could not change, replace or retire it](n-old-bundles-lack-a-host.md)
- [old copies in `bundles` answered for a railway that ran](n-old-copies-answer-for-running-hosts.md)
- [a restored deployment did not repair a disk from after its backup](n-old-disk-in-a-restored-deployment.md)
- [a recorder that was left in an old era kept controllers from starting](n-old-era-recorder-deposes-controllers.md)
- [an old gateway put a lamp out again after the new one had lit it](n-old-gateway-puts-a-lamp-out-twice.md)
- [a head showed Red and Green when a change moved it back to an earlier host](n-move-back-lights-two-coils.md)
- [a register hid coils that show Yellow as Green](n-register-hides-coils-alike.md)
- [repeats starved a unit's watchdog, and lit Green beside its Red](n-unit-watchdog-starved.md)
- [a Modbus output that did not fit its register fell with no event](n-unfit-value-is-no-fall.md)
- [many Modbus lamps that change at once invent trains without end](n-many-changes-starve-a-scan.md)
- [a Modbus lamp with `connect_wait_ms` falls at each switch](n-connect-wait-blinks-at-a-switch.md)
- [with one link down, two recorders could not restart](n-one-cut-link-blocks-restarts.md)
- [after a driver's outage, its scans and records are torn for good](n-outage-tears-scans.md)
- [the gateway wrote an output record from several ticks](n-output-record-of-two-ticks.md)
- [a paused supervisor kept the hold of an interrupted `change`](n-paused-supervisor-keeps-hold.md)
- [a takeover for a neighbour or a feeder was blamed on the recorders](n-probe-takeover-blamed-on-recorders.md)
- [three ways in which the fix of H5 forgot a prune](n-prunes-that-were-forgotten.md)
- [a restored host's bundle keeps the history for good](n-restored-bundle-keeps-dropped-ticks.md)
- [`/v1/past` left out a gap with which a stream began](n-past-hides-first-gap.md)
- [`stop` missed a restore that was still being planned](n-stop-misses-a-restore.md)
- [a rehearsal ended at the last reading of a spare input](n-rehearsal-ends-at-a-spare-input.md)
- [a prune of one zone and a later merge lost another zone's outputs](n-prune-cuts-another-zones-leftovers.md)
- [renaming constructors turned a safe value into the unsafe one](n-renamed-constructor-changes-safe-value.md)
- [an old question of a standby that had stopped invented a train](n-question-dated-too-late.md)
- [a record showed Red and Green together on its way to its safe values](n-record-torn-going-safe.md)
- [a map that parted the coils of a record's field was accepted](n-record-with-a-coil-apart.md)
- [one refused line left an occupied track clear](n-refused-line-hides-a-train.md)
- [one refused Modbus address left a neighbour's Green on for good](n-refused-neighbour-strands-green.md)
- [N: a Modbus device that refused one value kept its Green for good](n-refused-value-strands-green.md)
- [a rename gave an input or a lamp another safe value](n-rename-changes-safe-value.md)
- [after `replace`, the client bundle refused the old machine that ran on](n-replace-cuts-client-from-old-machine.md)
- [one replacement's start ended another host, whose own replacement had not started](n-replace-ends-a-sound-host.md)
- [a replaced host and one old disk made saved ticks anew](n-replaced-host-pairs-with-an-image.md)
- [an input that took another's place started at zero, and nothing asked](n-replaced-input-starts-at-zero.md)
- [`replay` over an earlier change failed part-way at the next one](n-replay-fails-at-a-change.md)
- [a path named the call of another variable](n-replay-path-names-other-call.md)
- [a recorder that restarted beside a fork gave up saved entries](n-restart-copies-the-wrong-branch.md)
- [a restarted standby dated its question too early, and its train was lost](n-restarted-standby-misdates-a-train.md)
- [a resume latched every train again that had passed while the home was out of service](n-resume-replays-trains.md)
- [an input with another name and another type fell to zero at a `change`](n-retyped-input-reset.md)
- [`export` as root left files that a recorder could not read](n-root-reader-spoils-a-disk.md)
- [One `sudo lockstep status` after a change took a client bundle from its owner](n-root-takes-a-client-bundle.md)
- [a row that gave a new input an old variable had no effect](n-row-for-new-input-ignored.md)
- [`run` set all three true disks aside](n-run-sets-true-disks-aside.md)
- [`set x -1e-7` was refused as an unknown option](n-set-takes-a-value-for-an-option.md)
- [a driver's silence left no trace while its controller did not run](n-silence-while-no-instance-runs.md)
- [on slow disks, a leader with a standby latched trains twice](n-slow-disks-repeat-trains.md)
- [a move lost a train that a slow host held](n-slow-host-loses-a-moved-train.md)
- [N: with a slow reader, `lockstep field` left Green as the last word on its later streams](n-slow-reader-starves-lamps.md)
- [an input that nothing reads held up changes and `--keep`, while `status` said healthy](n-spare-input-stalls-unseen.md)
- [a takeover just after a stall of two recorders latched a train twice](n-stall-spoils-a-trains-date.md)
- [`stop` missed hosts that a change had added](n-stop-misses-added-hosts.md)
- [a restore held an old substitute as if it had been `set`](n-substitute-becomes-set-value.md)
- [A leader with no driver latched safe values although its standby's driver was sound](n-substitutes-before-the-takeover.md)
- [a suspended reader of a stopped run kept it from resuming](n-suspended-reader-keeps-run-down.md)
- [in a deployment, a `watch` that slept through a stop ended in the midst of the next start](n-suspended-watch-ends-in-next-start.md)
- [on slow disks `switch` often fails, and a takeover takes 0.6 s](n-switch-fails-on-slow-disks.md)
- [`switch --home` exited 0 while a home's host was dead](n-switch-home-passes-a-dead-home.md)
- [`switch` does not see that a standby is cut off, and hands over the others](n-switch-to-cut-off-standby.md)
- [`switch` to a standby with a new driver gave the lead away and back](n-switch-to-standby-with-new-driver.md)
- [a client that came back after a change missed the tail of a dropped stream](n-tail-of-a-dropped-stream.md)
- [a test of a lamp on a device with one connection failed once, at a load of 280](n-test-assumes-one-takeover.md)
- [tests of a parting lamp and of counts failed on a busy machine](n-tests-assume-an-idle-machine.md)
- [N: a window by time was empty if the first stream did not exist then, or had ended](n-time-window-by-first-stream.md)
- [several trains in one stall are latched as one](n-trains-in-one-stall-merge.md)
- [`change` freed a rewritten lock if another equation had the same one](n-twin-hides-a-lost-lock.md)
- [two tests changed each other's run](n-two-tests-share-a-run.md)
- [a test took a full disk to have no room at all](n-full-disk-test-and-last-page.md)
- [a `set` that timed out and was latched later was not in `events`](n-unconfirmed-set-is-no-event.md)
- [New, and no fault of the product: a host from an undone change seemed to wait for good](n-undone-host-waits-for-good.md)
- [after `replace` had missed one living host, no era opened until the new machine started](n-unstarted-replacement-blocks-eras.md)
- [a carried value did not reach a lock in a `condact`, and a new hold lost one](n-value-ignored-in-condact.md)
- [`locked,true` was accepted, and the lock was free](n-value-is-not-worked-in.md)
- [N: `/v1/values` on a run's own console was cut off at the run's end](n-values-cut-at-end-of-run.md)
- [a plain `watch` failed if its stream had moved to a zone that was pruned further](n-watch-fails-after-one-zone-is-pruned.md)
- [an instance lacked a driver, while `status` said healthy and `switch` handed over](n-lacking-driver-unseen.md)
- [while one stall lasted, `events` hid each later one](n-long-stall-hides-later-ones.md)
- [a `watch` that began in an outage reported a lost volume](n-watch-in-outage-reports-a-loss.md)
- [`watch --latest --cursor` failed if it resumed while its zone was down](n-watch-latest-fails-in-outage.md)
- [a `watch` that was behind at a `stop` and a resume stalled, and then failed or ended in mid-run](n-watch-misses-a-resume.md)
- [a wiped host reported history as lost that `--keep` had dropped](n-wiped-host-reports-dropped-as-lost.md)
- [a recorder that is written off keeps a leader in place](n-written-off-recorder-blocks-takeover.md)
- [once a wrong value was in a controller's state, `backup` and `change` failed for good](n-wrong-value-blocks-backup.md)
- [A change carried two set routes into a model in which they conflict](n-change-breaks-a-property.md)
- [A change beside a spare input reported tick 0](n-change-reports-tick-zero.md)
- [An input that has fallen behind takes no command (open)](n-lagging-input-takes-no-command.md)
- [New: a refused scan renewed an old reading](n-refused-scan-renews-a-reading.md)
- [Two kinds of train are not counted](n-trains-that-are-not-counted.md)
- [N3: commands that had timed out were carried out later, and out of order](n3-commands-outlive-their-clients.md)
- [U1, N8, N6 and U6: declarations under which a sensor or a lamp could lie](u1-declarations-that-lie.md)
- [New, and open: two needless stops that whole scans cause](n-crossed-drivers-and-long-waits.md)
- [A change passed over a property that it broke](n-property-loses-its-history.md)
- [New: the other host's writes keep a dead gateway's Green lit](n-split-leads-feed-one-watchdog.md)
- [New: a command was latched twice after nodes went back with their memory](n-command-latched-twice-after-memory-images.md)
- [New: a faulty recorder can keep an era from opening](n-faulty-recorder-holds-up-an-era.md)
- [A recorder's check of its memory made `status` report a false stall](n-self-check-blinds-status.md)
- [Two gateways wrote one lamp in turn](n-two-gateways-write-in-turn.md)
- [The deep search of linked zones fails](n-deep-search-of-linked-zones-fails.md)
- [New: a host that had missed a change counted as whole after it was put back](n-absent-host-put-back-counts-as-whole.md)
- [A recorder that had been cut off dated ten seconds of values by its catch-up](n-catch-up-times-after-a-cut.md)
- [New: a host that crashed while it gave up an undone plan never served again](n-crash-in-giving-up-a-plan.md)
- [New: one damaged file could replace a sound store by an empty one that counted as whole](n-damaged-plan-empties-a-store.md)
- [A slow driver hid a part of a freeze](n-driver-hides-a-freeze.md)
- [A driver could skip a committed tick](n-driver-skips-a-tick.md)
- [New: a damaged journal could pass for a shorter one](n-journal-cut-short.md)
- [New: controllers were held for a change that had been given up](n-late-steps-hold-the-railway.md)
- [New: a prune on a full disk used up the room that it had made](n-prune-spends-its-room.md)
- [Ticks come less evenly since the gate](n-uneven-ticks.md)
- [A standby that was frozen before its start understated ages](n-frozen-standby-understates-ages.md)
- [New: links between sound areas fall for a few ticks](n-links-fall-between-sound-areas.md)
- [New: a bad processor could make both channels agree on a wrong result](n-wrong-in-both-channels.md)
- [N14: a change slowed a station for another station's outage](n14-change-slows-other-stations.md)
- [No change could go round a dead pair in a deployment with a second zone](n-cross-checker-cannot-end-another-zone.md)
- [New: a short cycle through three centres has too little time](n-cycles-through-three-centres.md)
- [A station that was dropped and brought back gave saved ticks second values](n-dropped-region-comes-back.md)
- [A fault during an upgrade's restart stalls the zone until it is over](n-fault-during-an-upgrade.md)
- [New: two links' flags can pass trains back and forth](n-flags-pass-trains-back-and-forth.md)
- [New: a bundle that was issued after a change could not be opened](n-issued-bundle-lacks-earlier-plans.md)
- [New: a pause at an instance's start passes for a freeze of its machine](n-pause-at-a-start-passes-for-a-freeze.md)
- [A zone that was put back four times is undecided](n-restored-zone-is-undecided.md)
- [New: a revoked bundle that had missed a change was not told of its revocation](n-revoked-bundle-waits-for-a-plan.md)
- [New: `status` did not say that a host spoke another protocol](n-status-hides-why-a-host-is-silent.md)
- [New: a false gap in `events`, and a `restart` that missed a moved host](n-two-races-on-a-starved-machine.md)
- [A reader on a small machine could hang for good at its start](reader-hangs-at-its-first-rest.md)

## Bugs of 0.5.0

The numbers after K are those of the list that model-run outside testing of 0.5.0 made. Accounts whose names begin with `p-` are of bugs that were found after that list.

### Modbus

- [K45: A held output kept another host's Green lit](k45-held-output-feeds-watchdog.md)
- [K46: A gateway vouched for a unit that it could not reach](k46-unreachable-unit-keeps-green.md)
- [K47: A change left one unit's lamps on two hosts](k47-change-parts-a-pair.md)
- [K48: A new leader kept a dead host's Green lit while it waited](k48-new-leader-feeds-watchdog.md)
- [K49: A cable that was plugged in again lit an old Green](k49-cable-lights-old-green.md)
- [K50: TCP resent a paused gateway's old Green](k50-paused-gateway-resends.md)
- [K51: A late answer after a "busy" cleared an occupied track](k51-late-answer-after-busy.md)
- [K52: A late answer reached the other gateway, and invented a train](k52-late-answer-to-the-other-gateway.md)
- [K53: A whole repeater hid a split head](k53-repeater-hides-split-head.md)
- [K54: A gateway that was held up blamed its machine](k54-held-up-gateway-blames-host.md)
- [K55: A large map of changing values ended the gateway](k55-changing-values-end-gateway.md)
- [K56: A standby's gateway vetoed its own safe value](k56-standby-vetoes-safe-value.md)
- [K57: A repeater panel that was off kept sound heads blinking](k57-dead-panel-blinks-heads.md)
- [K58: An accepted point machine was never written](k58-held-output-never-written.md)
- [K59: The driver of a point machine counted for nothing](k59-points-driver-not-counted.md)
- [K60: On a device with one connection, a takeover kept a lamp out](k60-one-connection-keeps-lamp-out.md)
- [K62: A gateway could not be started before a move](k62-gateway-cannot-start-before-a-move.md)
- [K61: A change put 17 units on one controller](k61-change-crowds-out-a-unit.md)
- [K63: `max_requests` counted answers](k63-max-requests-counts-answers.md)
- [K64: A gateway that outlived its host's data escaped the check of a change](k64-wipe-loses-the-gateways-entry.md)
- [K65: A 17th device was accepted, and blinked](k65-seventeenth-device-blinks.md)
- [K66: A gateway that ended put out the other host's lamp](k66-ending-gateway-rescues.md)
- [K67: Some wrong answers were misnamed](k67-misnamed-answers.md)
- [A gateway that ended left a dead gateway's Green lit](p-ending-gateway-keeps-a-dead-ones-green.md)
- [A running gateway kept an old safe value in silence](p-gateway-keeps-an-old-safe-value.md)
- [Regression: a gateway's slow exit made a restart invent a train](p-slow-exit-of-a-gateway.md)
- [Regression: a gateway that ended with its host put out the other host's lamps](p-shutdown-of-a-host-blinks-lamps.md)
- [K20, open: A lamp with too little time for a takeover gets only a warning](k20-too-little-time-gets-a-warning.md)
- [K19: Units that die together invented a train on a sound unit](k19-units-that-die-together.md)
- [Two gateways that were killed in turn left a Green lit too long](q-two-gateways-killed-in-turn.md)
- [A lead that went home dropped a lamp](q-going-home-drops-a-lamp.md)
- [Slow scans let a dead gateway's Green outlast the limit](q-slow-scans-outlast-the-watchdog.md)
- [A value that was older than planned let a dead gateway's Green outlast the limit](s-late-value-outlasts-the-watchdog.md)
- [A lamp that awaited its first value could outlast the limit](s-awaited-lamp-outlasts-the-limit.md)
- [A lamp that only one host's map had could stay lit for good](s-lamp-in-one-hosts-map.md)
- [A retired host's gateway fought for its lamp](q-retired-hosts-gateway-fights.md)
- [Two gateways of one host on one unit left a dead one's Green lit](t-two-gateways-of-one-host.md)
- [Open: the leader's lamp blinks when the standby's drivers start apart](t-standbys-drivers-start-apart.md)

### Trains and commands

- [K72: A program that never sleeps got substitutes, and a Green past its time](k72-fast-scans-expire.md)
- [K8: Two short pauses of a driver invented a train, and merged two](k8-short-pauses-break-a-watch.md)
- [K68: A resume that first named a flag latched substitutes as valid](k68-substitute-with-a-true-flag.md)
- [K69: Trains that were counted after a break were lost](k69-trains-after-a-break.md)
- [K70: A replacement host repeated the trains that it had counted while cut off](k70-replacement-repeats-trains.md)
- [K71: A host that had missed two changes repeated all its old trains](k71-absent-host-repeats-trains.md)
- [K73: The end of a delay, or a pause at a start, passed for a freeze](k73-end-of-a-delay-passes-for-a-freeze.md)
- [K85: Unrelated inputs that no driver had named stalled together](k85-driverless-inputs-stall-together.md)
- [K13: With crossed drivers, a watched input was substituted](k13-crossed-drivers.md)
- [K74: A command was latched up to 1.2 s after its time-out](k74-command-after-its-time-out.md)
- [K16: After a restore or an uneven change, a later command could get an earlier tick](k16-later-command-earlier-tick.md)
- [A lamp program that had died or hung passed for a driver](p-lamp-program-that-takes-nothing.md)
- [K10: No fix is possible: a machine that is frozen with its clock understates an age, or latches a command late](k10-frozen-clocks.md)
- [K9: Two trains that slow drivers each saw one of were one pulse](k9-slow-scans.md)
- [K17: One of two programs with lamps of one stream died unnoticed](k17-two-programs-of-one-stream.md)
- [K23: A change retired a driver whose pipe still held a train](k23-train-in-a-retiring-drivers-pipe.md)
- [Trains that an area latched just after a stall were lost on its link](r-link-merges-trains-after-a-stall.md)
- [Open: two inputs of one driver slow a model that has no cycle](r-one-driver-halves-the-rate.md)
- [A move repeated a train that one old driver had missed](q-move-repeats-a-train-beside-a-slow-driver.md)
- [An outage of the recorders spent the wait for a takeover](p-outage-spends-the-wait-for-a-takeover.md)
- [A move repeated a train if each old driver had missed one](s-move-repeats-what-each-old-driver-missed.md)
- [A pause of the new host's driver repeated trains in a move](s-paused-new-driver-repeats-trains.md)
- [A driver that succeeds another repeats the trains in its pipe](s-successor-repeats-its-backlog.md)
- [A `switch` invents a train on a busy link beside an older link](t-old-link-ages-its-report.md)

### Regions

- [K75: a counter that is carried by proof jumps](k75-proved-counter-jumps.md)
- [K76: a new `valid` flag is false for past ticks](k76-new-flag-is-false-for-the-past.md)
- [K77: a change is checked on a past state of the region that is ahead](k77-change-checks-a-past-state.md)
- [K78: `replay` shows a constant before its change](k78-replay-shows-a-constant-early.md)
- [K79: `--keep` drops a removed station's newest ticks](k79-keep-drops-new-ticks.md)
- [K81: a new sensor stalls the station that is ahead](k81-new-sensor-stalls-a-station.md)
- [K82: a new link stalls another region](k82-new-link-stalls-a-region.md)
- [K83: a restore on another placement stalls a station](k83-restore-stalls-a-station.md)
- [K84: an upgrade stalled the input that was ahead](k84-upgrade-stalls-the-input-ahead.md)
- [K86: all links of a controller stalled together](k86-links-stall-together.md)
- [K87 and K88: a trunk's outputs drifted apart, and a link stayed down](k87-trunk-drifts-apart.md)
- [K27: `verify` did not check the state that was carried in later regions](k27-verify-skips-later-regions.md)
- [K14, open: after a driver's outage, streams stall for as long again](k14-wait-after-an-outage.md)
- [K15, open: an input that has fallen behind takes no command](n-lagging-input-takes-no-command.md)
- K33, open: `--keep` [waits for the slowest region](a4-checker-stands-still.md#why---keep-still-counts-by-the-slowest-stream), and [keeps earlier models](h24-earlier-plans-never-dropped.md)
- [K90: a change of the reader's area joins links that `plan` refuses](k90-readers-change-joins-links.md)
- [K91: an input file that ends too soon stops the region that is ahead](k91-short-file-ends-a-region.md)
- [K92: an ended stream blocks every change](k92-ended-stream-blocks-changes.md)
- [K93: `change` calls a sound history unfounded](k93-sound-history-called-unfounded.md)
- [K94: a rename is refused after a change at two ticks](k94-rename-drops-timers.md)
- [K95: a rename joins unrelated stations](k95-rename-joins-stations.md)
- [A property that 0.5.0 had skipped was called broken after a change at several ticks](p-old-change-breaks-a-property.md)
- [Regression: no change went through once two inputs of a controller were apart](p-inputs-apart-crash-the-crosscheck.md)
- [A rehearsal tried the old inputs of the region that is ahead](p-rehearsal-tries-old-inputs.md)
- [A change brought regions together at half their rate](r-regions-come-together-at-half-rate.md)
- [A change of another area stalled the link that was ahead](r-merged-trunk-stalls-a-reader.md)
- [The recorders did not vouch after a reboot and a change](p-no-count-after-a-reboot-and-an-edit.md)

### Changes and properties

- [K96: `compute` kept the old value](k96-compute-keeps-the-old-value.md)
- [K97: an `assert` blinded the check of a change](k97-assumption-blinds-the-check.md)
- [K98: a new constructor dropped a property's history](k98-wider-enum-drops-history.md)
- [K99: swapped equations ended a guarantee](k99-reordered-equations-lose-a-guarantee.md)
- [K100: a longer array gave a ghost to another signal](k100-grown-array-moves-a-ghost.md)
- [K101: a rehearsal ignored an input's row](k101-rehearsal-ignores-a-row.md)
- [K102: an `assert` that JKind ignores was assumed](k102-assert-that-jkind-ignores.md)
- [K103: the refusal of `kind2-4` suggested `kind2-3`](k103-another-prover-is-suggested.md)
- [K104: the planner panicked on sound models](k104-planner-panics.md)
- [K105: unknown state was proved into a live stream](k105-unknown-state-ends-a-stream.md)
- [K106: a model with only `assert`s was not checked](k106-asserts-alone-are-not-checked.md)
- [K107: a property beside an imported node vanished](k107-property-vanishes.md)
- [K108: a named block property was not evaluated](k108-named-block-property.md)
- [K109: the prover's file dropped a subrange](k109-prover-file-drops-a-subrange.md)
- [Regression: a renumbering gave a property the past of another variable](p-renumbered-locks.md)
- [Regression: a rename was refused while a sensor broke an `assert`](p-failed-sensor-blocks-a-rename.md)
- [K24 to K26: what a change cannot know](k24-what-a-change-cannot-know.md)
- [A change that ended a live stream only warned](p-change-ends-a-stream.md)
- [A scenario passed although its stream had ended](p-scenario-passes-on-an-ended-stream.md)

### History

- [K110: a bad bit in the checker became a saved value at the next change](k110-checkers-bad-bit.md)
- [K111: `backup` and `export` exited 0 without a confirmed `set`](k111-backup-lacks-a-confirmed-set.md)
- [K112: a salvaged railway played old readings, and showed Green over a train](k112-salvage-plays-old-readings.md)
- [K113: a salvage left out the newest disk](k113-salvage-leaves-out-the-newest-disk.md)
- [K114: after a salvage, a pulsed button stayed pressed](k114-salvage-parts-a-pulse.md)
- [K115: a bad bit in the file `hold` stalled the railway for good](k115-bad-bit-in-hold.md)
- [K116: a bad bit in a supervisor's claim made a zone refuse its sound disks](k116-bad-bit-in-a-claim.md)
- [K117: a salvage failed without the base of `--keep`](k117-salvage-without-the-base.md)
- [K119: a host forgot its failed self-checks](k119-host-forgets-its-faults.md)
- [New: a window of times was empty if the first stream was stalled then](p-window-by-a-stalled-stream.md)
- [Regression: a time in an outage went by a stream that had stayed down](p-window-by-a-dead-stream.md)
- [Regression: a salvage of sound disks dropped saved ticks](p-salvage-of-sound-disks.md)
- [Regression: a salvage parted one driver's inputs](p-salvage-parts-a-drivers-inputs.md)
- [New: disks that were renewed one at a time lost when ticks were stored](p-new-disks-lose-the-times.md)
- [K12: a bad bit in code that a driver's channels share gives a wrong value (narrowed, and open)](k12-code-that-channels-share.md)
- [A dead zone held up a watch of other zones, and a stall was reported late](p-dead-zone-stalls-a-watch.md)
- [A cursor was refused for the time from which it had begun](p-cursor-refused-for-its-first-time.md)
- [`prune` named the tick of the last change as the first](p-prune-names-a-false-tick.md)
- [A deployment of two hosts lost its checks when one died](p-two-hosts-lose-their-checks.md)
- [K31: a salvage failed on an earlier model's lost volume](k31-salvage-fails-on-an-earlier-model.md)
- [A restore began from a state that one machine had worked out](r-backup-ends-in-a-wrong-state.md)
- [A replay of a plan that had ended began from a checkpoint that nobody had compared](s-ended-plans-checkpoints.md)
- [A repeated `backup` did not mend a damaged line of its events](r-repeated-backup-keeps-damaged-events.md)
- [A `watch` on a copy of the client bundle stood for a second at a change](r-watch-on-a-copy-stands-at-a-change.md)
- [A bad bit in the format number of a node's file kept that node down](r-bad-bit-in-a-node-files-format.md)
- [A salvage gave up a minute of sound plans after a lost volume](p-salvage-skips-a-plans-start.md)

### Links

- [K121: two linked outputs traded names, and each link showed the other output](k121-traded-names-cross-links.md)
- [K122: a link showed another area's output of the same name](k122-link-follows-a-name-to-another-area.md)
- [K123: the old machines of a restored area fed its links again](k123-abandoned-area-feeds-links.md)
- [K124: a link went back to the Green from before a train](k124-link-goes-back-after-a-train.md)
- [K21: a stolen host could forge any link, even after `replace`](k21-one-key-for-all-links.md)
- [K80 and K89: trunks went by where outputs had been at the reader's last change](k80-trunks-by-an-old-plan.md)
- [K125: a name's dead address kept links down](k125-dead-address-drops-links.md)
- [K126: late copies of a dead linker's requests kept its link down](k126-late-requests-keep-a-link-down.md)
- [K127: links flooded a declared network](k127-links-flood-a-network.md)
- [K128: an edit in one area kept another from going round its dead hosts](k128-edit-blocks-a-rescue.md)
- [A busy link latched each train twice after one cut](p-busy-link-doubles-its-trains.md)
- [A renamed link dropped the other links of its trunk](p-ended-link-drops-its-trunk.md)
- [A takeover at a link's output invented a train](p-takeover-at-the-output-invents-a-train.md)
- [A former leader's linker kept a link from being passed on](p-former-leader-keeps-a-link-from-being-passed-on.md)
- [A neighbour's earlier edit made `change` refuse a sound edit](p-earlier-edit-blocks-a-reader.md)
- [A copy of `bundles` from 0.5.0 made a second root](p-old-copy-mints-a-second-root.md)
- [K22: flags passed trains round](k22-flags-pass-trains-round.md)
- [A constant blocked a rename](r-constant-blocks-a-rename.md)
- [A link's planned age left out its trunk](r-trunk-hides-a-lamps-age.md)
- [A link was later than its reader had planned](s-link-is-later-than-its-reader-has-planned.md)
- [A new flag alone escaped the refusal of a loop of flags](s-new-flag-closes-a-loop.md)
- [A trunk throttled a late sensor](r-trunk-throttles-a-late-sensor.md)
- [The root barred the way back](r-root-bars-the-way-back.md)
- [A replaced host lost its link at the upgrade](r-replaced-host-loses-its-link.md)
- [Links that 0.5.0 had accepted barred a repair](r-links-bar-a-repair.md)
- [The checks of areas and trains under overload](r-checks-under-overload.md)

### Access

- [K136: one request ended a host, and again at each start](k136-one-request-ends-every-host.md)
- [K137: oversized and forged reports blinded `status` and `events`](k137-reports-blind-status.md)
- [K129: a revoked bundle read through a console whose first keepers were retired](k129-console-asks-retired-keepers.md)
- [K130: one damaged or old disk let a revoked bundle stop a host](k130-one-disk-undoes-a-revocation.md)
- [K131: an order whose body came late ran after `revoke`](k131-late-body.md)
- [K132: a revoked console passed an order on](k132-revoked-console.md)
- [K133: a replaced host's bundle still read everything](k133-readers-token-follows-from-a-host.md)
- [K134: `operators` said "revoked" of a bundle that worked](k134-operators-says-revoked.md)
- [K135: `operators` hid a bundle that may stop an area](k135-operators-hides-a-bundle.md)
- [K37: a cut-off host obeyed a revoked `client`](k37-cut-off-host-obeys-client.md)
- [K38: a bundle for one area read all areas through the console](k38-one-area-reads-all.md)
- [K138: a slow reader blocked `revoke` and `stop`](k138-slow-reader-blocks-stop.md)
- [K139: a revocation in one area locked a desk out of all](k139-one-area-locks-out-all.md)
- [K140: a revoked bundle pruned a stopped host](k140-revoked-bundle-prunes.md)
- [K39: with bad memory, an allowed command was refused with a false cause](k39-bad-memory-blames-the-bundle.md)
- [K146: `events` accused `reader` of another bundle's request](k146-events-accuse-reader.md)
- [K148: a named bundle's `status` called live hosts silent](k148-status-waits-for-keepers.md)
- [`replace` said that the old key was revoked, with no host told](p-replace-claims-a-revocation.md)
- [A replacement ran on the old key](p-new-bundle-runs-on-the-old-key.md)
- [A bundle could name another sender](r-client-names-another-sender.md)

### Events and status

- [K149: an older client bundle called a railway healthy while a newer area was dead](k149-bundle-lacks-an-area.md)
- [K150: a paused supervisor at once raised an alarm that checks had failed for minutes](k150-relieved-checkers-count-as-idle.md)
- [A railway's console counted fewer ticks than an earlier `export`](p-railway-status-counts-fewer.md)
- [K35: `events` lacked a command that nobody reported](k35-command-with-no-event.md)
- [K141: retiring a host dropped confirmed commands](k141-retired-host-drops-commands.md)
- [K142: an ending host took commands and dropped their events](k142-ending-host-drops-events.md)
- [K143: an outage under standbys vanished when it ended](k143-outage-under-standbys-vanishes.md)
- [K144: a restart ended an outage in `events`](k144-restart-ends-an-outage.md)
- [K145: a leap of all clocks put earlier events out of order](k145-leap-disorders-events.md)
- [K147: a restored run gave a tick for a command that it lacks](k147-restore-claims-a-lost-command.md)
- [K151: a start's events went with its disk, with no gap](k151-lost-start.md)
- [K152: a frozen keeper delayed all copies](k152-silent-keeper-delays-copies.md)
- [K153: a spare's events were never copied](k153-spare-has-no-keepers.md)
- [K154: an outage that a takeover ended had no cause](k154-stall-before-takeover-has-no-cause.md)
- [A client that resumed `changes=true` got a change that never happened](p-resumed-changes-invent-a-change.md)
- [An outage was missing if its controller died under a paused supervisor](p-crash-under-a-paused-supervisor.md)
- [A frozen leader that led again listed a stall that its standby had made up for](p-woken-leader-lists-a-false-stall.md)
- [A stall stayed open for good after its host's cells were deleted](p-deleted-cells-leave-a-stall-open.md)
- [An outage of 11.6 s was listed as 1.4 s, since the last recorder had restarted](p-restarted-recorder-witnesses-no-outage.md)
- [A backup that overlapped a change had no events](p-backup-beside-a-change-has-no-events.md)
- [Outages were unlisted if the leader was deposed in their first second](p-deposed-leader-leaves-an-outage-unlisted.md)
- [Regression: an outage of two recorders was listed 1.1 s short, or not at all](r-unsaved-values-shorten-an-outage.md)
- [A stall that lasted through a change was listed twice](r-stall-through-a-change-is-listed-twice.md)
- [`upgrade --stop` left confirmed commands with no operator](r-upgrade-loses-a-commands-operator.md)
- [After a change beside a cut link, a stall of 3 s was listed as 25 s](r-change-beside-a-cut-backdates-a-stall.md)
- [A clock that had been put right kept the saved times in doubt](s-clock-put-right-stays-in-doubt.md)
- [A later takeover erased one that `events` had listed](s-later-takeover-erases-one.md)
- [Open: a stall that the saved times do not have, after a power cut in a change](s-false-stall-after-a-power-cut-in-a-change.md)
- [One stall was listed once for each recorder's host that saw it](r-stall-is-listed-by-each-witness.md)
- [A host that was late for a change listed a stall that never was](p-late-host-lists-a-false-stall.md)
- [A stall counted more streams than the model has](p-restart-counts-streams-twice.md)
- [`status` gave too short a length for an outage in which a host restarted](p-status-shortens-an-outage.md)
- [A lead moved with no `takeover` event](p-lead-moves-with-no-takeover.md)
- [A doubt was promised an outcome, and lost with a failing disk](p-doubt-on-a-failing-disk.md)
- [`--keep` revived a command that a restore had undone](p-keep-revives-an-undone-command.md)
- [`status` took 1.3 s if hosts fell silent in turn](p-status-waits-in-turn.md)
- [K155: a denied command to another area was no event](k155-denial-in-another-area.md)
- [K156: the page listed a change at the first tick of each page of a signal's past](k156-page-invents-a-change.md)
- [K157: the page showed false faults (partly open)](k157-page-shows-false-faults.md)
- [K6, open: a site's return once paused the streams for 3 s](k6-return-of-a-site.md)
- [K36: `status` called a silent recorder "starting", and blamed a busy host for a slow link or disk](k36-status-names-a-wrong-cause.md)

### Recovery

- [K160: a repeated `upgrade --stop` restarted no driver](k160-repeated-stop-skips-drivers.md)
- [K161: an upgrade on a full disk locked the drivers out](k161-full-disk-locks-drivers-out.md)
- [K162: a slow restart of drivers dropped a lamp](k162-slow-drivers-restart-under-a-leader.md)
- [K163: `upgrade` handed over across a cut link](k163-handover-across-a-cut-link.md)
- [K164: a wiped host refused its bundle of `18f93c1f`](k164-wiped-host-refuses-its-bundle.md)
- [K167: `upgrade` skipped a binary that it could not read](k167-unreadable-binary.md)
- [K168: `upgrade` gave leads back to a host that was out of service](k168-upgrade-undoes-switch.md)
- [K169: `upgrade --stop` always exited 1 with unwired standbys](k169-stop-waits-for-redundancy.md)
- [K40: a fault during an upgrade's restart stalled the zone until it was over](k40-fault-during-an-upgrade.md)
- [`switch` handed over to a host whose feeder was paused, and a refused `switch` kept a home away](q-switch-to-a-paused-feeder.md)
- [`upgrade` took a sound recorder from a zone with a slow or hung disk](q-upgrade-beside-a-slow-disk.md)
- [An order to restart whose connection broke was never sent again](q-lost-order-to-upgrade.md)
- [A SIGTERM was lost while a host ended its nodes for an upgrade](q-sigterm-in-an-upgrade.md)
- [K165: `repair` said "repaired" although the spare had taken nothing](k165-repair-onto-a-full-spare.md)
- [K166: `repair` took another area's ports](k166-repair-takes-another-areas-ports.md)
- [A spare, or a retired host, never heard of a change that had retired all hosts that it knew](q-spare-and-retired-host-miss-a-change.md)
- [K42, open: `repair` cannot mend a death before a zone's first era](k42-death-before-the-first-era.md)
- [A new era gave the leads back to a host that was switched away](q-new-era-undoes-switch-away.md)
- [K41, open: under overload, upgrades with no fault dropped lamps](k41-upgrades-under-overload.md)
- [One dead sensor made `upgrade --stop` from 0.5.0 fail for good](q-dead-sensor-strands-a-stop.md)
- [An `upgrade` that halted left leads astray](q-halt-leaves-leads-astray.md)
- [`upgrade --stop` exited 0 with a recorder lost, if another node of its host had been down](q-old-trouble-excuses-a-new-one.md)
- [A recorder that had missed an era left a standby unheard](p-stale-recorder-gives-standby-an-old-era.md)
- [A recorder with flipped bits falls silent for good](p-flipped-recorder-falls-silent.md)
- [A standby with no quorum kept deposing its leader](p-standby-without-a-quorum.md)
- [A new plan's recorder wrote off a peer at once](p-founder-writes-off-at-once.md)
- [A dead home's last note delayed its return](p-dead-homes-last-note.md)
- [K2: restarted hosts waited for one cut link](k2-restarts-beside-a-cut-link.md)
- [K4: an audit never ended on slow links](k4-audit-repeats-its-transfers.md)
- [K5: a history that was never written kept a zone from starting](k5-unwritten-history-is-a-rival.md)
- [K36: `status` called a silent recorder "starting"](k36-silent-recorder-is-starting.md)
- [K118: a busy machine's recorders kept growing](k118-busy-machine-grows-recorders.md)
- [K120: volumes lacked half a minute](k120-volumes-lack-half-a-minute.md)
- [K158: one cut link stalled two hosts that stand by for each other](k158-cut-between-paired-hosts.md)
- [K159: a longer route was taken for a queue](k159-longer-route-is-no-queue.md)
- [Paired hosts that rebooted beside their cut link stalled every stream](p-paired-hosts-reboot-beside-their-cut.md)
- [A longer route with jitter was still taken for a queue](p-jittery-route-still-throttles.md)
- [`upgrade --stop` exited 0 with a driver missing](r-stop-passes-over-a-missing-driver.md)
- [A halted `upgrade` relieved all switched homes or none](r-halt-relieves-all-or-none.md)
- [`upgrade --stop` gave a false cause for a bundle that had missed a change](r-stale-bundle-cannot-upgrade.md)
- [A change moved a wired standby to a host with no drivers](r-change-unwires-a-standby.md)
- [Ports that were deleted during a change ended the host](r-deleted-ports-in-a-change-end-the-host.md)
- [A multiplier whose errors follow no pattern could fool both channels](r-bad-multiplier.md)
- [A host that rebooted early on the new protocol could bar the upgrade](r-early-reboot-bars-the-upgrade.md)
- [Four commands took another protocol for silence](r-other-protocol-passes-for-silence.md)
- [The detour let a stolen host speak as another](r-detour-lets-a-thief-pose-as-a-peer.md)
- [Tests that failed once in CI](r-two-failures-in-ci.md)
- [A double click on the live page could give a remedy twice](t-double-click-gives-a-remedy-twice.md)
- [A further restart made `upgrade --stop` forget a missing driver](s-restart-forgets-a-lost-driver.md)
- [`change` exited 0 before any host was known to run the new plan](s-change-ends-before-the-switch.md)
- [After the upgrade, a Modbus gateway barred every repair](s-gateway-bars-a-repair.md)
- [`upgrade --stop` exited 0 with a link down for good](s-stop-passes-over-a-fallen-link.md)
- [A driver that started with its upgraded host exited](s-driver-meets-the-last-releases-catalogue.md)
- [`switch` handed a lead to a faulty host that was late to answer](s-switch-takes-silence-for-soundness.md)
- [Events that a failing disk did not take are lost at a power cut](s-failed-disk-loses-events.md)
- [`status` takes over its second if hosts return while it waits](s-status-outlasts-its-second.md)
- [An area's links stay down after a change or a replacement is undone](s-undone-change-leaves-links-down.md)

- [A backup that was held up restored a railway that ran on old readings](t-held-up-backup-has-a-backlog.md)
- [A repeated backup lost the placements of earlier plans](t-backup-forgets-placements.md)
- [`prune` guards only its own zone's slowest stream](t-prune-goes-by-its-zone.md)
- [A test took it that a prune seals every saved tick](t-prune-seals-less-than-is-saved.md)
- [A backup that meets the switch of a `change` can fail](t-backup-fails-at-a-change.md)
- [A deposed leader's `lockstep field` wrote an old Green over the new leader's Red](t-deposed-driver-relights-a-green.md)
