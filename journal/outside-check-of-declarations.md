# An outside check of what is now declared

A model-run tester who wrote none of it tried to break [one write for a unit](modbus-one-write.md), [timed scans](timed-scans.md), [versions and backlogs](declared-meanings.md), [safety settings](safety-settings.md) and the alarms.
All trials ran real processes of `aaa7de20` or of the fixes, on five to nine busy cores, with their data in memory. The device was pymodbus 3.17, with a watchdog added, unless a row says otherwise. Most trials ran once.

## What broke

| Fault | Seen | Now |
|---|---|---|
| A stale `--links` lowered a version unasked, since the area's own outputs stayed. | Green before an occupied section, on a live link. | Refused since `adbf4b23`. A row that is new to the output's area is compared with the reader's model. |
| `bundle --area --from` checked no meaning, so an older model came back under today's version. | The same. | Refused since `adbf4b23`, and `bundle` has `--same-meaning`. |
| A paused gateway kept its report locked. | `status` said healthy for 7 s with no write. | An alarm since `c91b63fc`. The gateway dates its report each second. |
| An audit with no replay leaves an unreadable log out. | By reading only. | Mended by `5650da24`, which fails that zone. |

The first three were found by reading. Their scripts failed before the fixes and held after them. Their new tests pass, but were not run against the old code. The new test of a prospect's links fails without its fix.

## Each condition

| Condition | Verdict |
|---|---|
| The manual's wrong answers are only true limits. | It did not hold, for the two links above. The audit was mended later. The table of limits was read, and not tried. |
| The cases hold. | They do, but `podman-refuses-gateway` only with `idle_ms`. A direct route is still refused there, with that remedy. |
| The cases that only print are tests. | `settings.rs`, `modbus/faults.rs` and `events.rs` of the field's tests assert them. |
| Each fix has a test that fails without it. | The author's fixes were not taken out to see that. The [second](replaced-tests/modbus-one-write.md#second-reading) [readings](replaced-tests/links.md) found one test lost and two loosened. |
| Each kind has been tried from outside. | All were, but for spoilt data and areas of 0.5.0. See the next table. |
| A lamp two wires from its sensor does not fall at restarts. | It fell at 0 of 24, with the default limit and a watchdog of 300 ms. Its author saw up to 2 of 36, so this does not show that it never falls. |
| The earlier scripts hold with the upgrade steps. | 38 of 39 do. See below. |
| The code is 2,000 lines shorter. | The eight commits that replace guesses take 2,430 lines from the sources. The alarm, the backlog and the settings add 863, which leaves 1,567. |

## Each kind

| Kind | Trial | Result |
|---|---|---|
| One write | A pair, two gateways, and 22 faults of 13 kinds, each as a train entered | All 2,683 writes set all four coils. Green outlasted a train by at most 307 ms of 500. Two gateways that ended together left Red, 2 of 2. |
| Late writes | A tunnel with `idle_ms`, and 6 pulls of its cable | No old Green. Declared direct, it got only safe values, and the alarm. |
| | A proxy that holds bytes and resets for 0.06 to 1.5 s, 14 times, half with the gateway paused | At most 421 ms of 700. |
| Timed scans | 12 kinds of bad time, a stuck one, one that goes back, and 3 paused drivers | No wrong Green. Each bad time was refused or warned of. |
| Versions | Two inversions, in both orders, each with a prospect | Down between the changes, and no Green. `--same-meaning` kept the link and its lamp. |
| Restores | A backlog of 206 ticks, from a paused controller and `--uniform-windows 32` | Refused. Neither `cut` nor `replay` lit a Green, and both verified. With planned windows, paths of 12 and 56 controllers led by only 14 ticks. |
| Settings | 11 changes, some through the map | Each was refused or listed. `events` and `model --settings` had those that were looked up, at the right tick. |
| The alarm | Refused, busy, only Green refused, silent, off, and a killed gateway | In `status`, `events`, the API and the metrics. `status` had it within 0.7 s, or 3 s for the last. |
| Live events | A dead controller, one `set` that times out, and then twelve at once | `status` and the page's frames had 9 of 9. No trial overflowed the list. |
| Ages and words | `watch` for 20 s, and a slow host | At most 86 ms. An output with no safe value "went stale", but its later count still says "fell". |
| Old data | The recorded runs of five releases | Each exports whole and verifies. There was no binary of 0.5.0, so no spoilt data and no live area of that age was tried. |

## The earlier scripts

| Table | Result |
|---|---|
| Modbus, 22 | 21 hold, 8 of them by a refusal. Seven used the scripts' own device, for its faults or its size. |
| Trains, 9 | All hold. One found the machine too busy at first. `dead_area_latches_a_set_past_its_timeout` was not run. |
| Links, 8 | All hold, one by a refusal. |

`gateway_cannot_start_before_a_move` fails: its move keeps no driver, and so latches one substitute, as the changelog says.
`changing_registers_end_gateway` is refused for its size, so a large, changing map was not tried. Three scripts needed more than the steps:

- `late_answer_after_busy_clears_track` is refused until both tracks are on one controller, and `dead_unit_miscounts_max_requests` until its time-out is 60 ms.
- In `ending_gateway_blinks_other_hosts_lamp`, a dead unit now makes the run degraded. With the row that `plan` prints, the ending host leads the watched lamp, which rightly falls. With both heads on the other host, it holds.

## At the release

The gateway's maintainer, a model too, went through the conditions once more at `84ba9bf4`. It ran the field's tests, and none of the trials above.

| Condition | Verdict |
|---|---|
| The manual's wrong answers are only true limits. | It holds as written. The audit has failed such a zone since `5650da24`. One more wrong answer was found, and is [mended](modbus-one-write.md#an-ending-gateway-left-a-green). |
| The cases are tests. | `settings.rs`, `modbus/faults.rs`, `modbus/routes.rs` and `events.rs` pass. |
| A lamp two wires from its sensor does not fall at restarts. | Not shown. Five series had 0 to 2 falls in 24 or 36 restarts, and it stays a known issue. |
| The code is 2,000 lines shorter. | **It is 1,630 shorter**: 17,605 lines at `f04df5c6`, and 15,975 now. |
| The upgrade deals with what 0.5.0 spoilt. | In part. Links of that age stay down until a `change`, which is safe. A spoilt state is found only by `verify`, which is [an upgrade step](declared-meanings.md#data-of-050), and neither has been tried on real data. |
| Two gateways that end together leave Red. | Only if the lead is at rest. Otherwise neither may write, and the head shows what its watchdog leaves. `end_gateways` accepts that, but no lit lamp. |

The count is of whole files without their tests, so it has every other change to them too: the gateway has lost 931 lines, the moves of `change` 326, links and linkers 200, and the drivers' host side 237. The protocol's field has gained 64.
The safety settings and the refusal of a backlog are in other files, and are not counted. A search for the old heartbeats, rescues, rivals, hearsay and backdated boots found nothing left to delete.
