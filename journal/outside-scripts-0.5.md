# The outside scripts on 0.5.0

Model-labelled. All 175 cases ran on a release build of `1ede1de9`, on 32 cores at a load of 100 to 640. None showed a wrong value, a lost tick or a missed train. A case that cannot be set up is no pass.

| Table | Cases | Held unchanged | Held with the upgrade steps | Held as an adapted copy | Broken | Not set up |
|---|---|---|---|---|---|---|
| H | 43 | 35 | 5 | 1 | 1 | 1 |
| W | 44 | 19 | 18 | 3 | 0 | 4 |
| M | 11 | 10 | 0 | 1 | 0 | 0 |
| D | 29 | 9 | 15 | 0 | 2 | 3 |
| A | 31 | 25 | 3 | 0 | 1 | 2 |
| N | 17 | 14 | 0 | 1 | 0 | 2 |
| All | 175 | 112 | 41 | 6 | 4 | 12 |

Unchanged, 117 cases exited 0. Five of those are counted by their stricter form instead, since three had held only because their map or change was refused, one by a stray word, and one cannot usually be set up.
[The upgrade steps](replaced-tests/outside-scripts.md) are a map's times, a confirmed draft and `--no-field`. `uneven_writes_late_safe` now gets a watchdog of 1,800 ms, since 2,000 is refused.

## The 16 that did not hold

They were run again to find the cause, and every run is listed. *Before* is `6640bd20`, at a load of 50 to 210.

| Case | First run | Later runs | Before | Verdict |
|---|---|---|---|---|
| D7 `audit_never_ends_on_slow_link` | broken | broken at a load of 300 to 600; held at a load under 100 | held, but broken beside the second run | **An open stall**, and no regression. After a double power cut on links of 5 Mbit/s, the hosts sent about 100 MiB in 75 s, where 2 MiB do. We did not find what repeats the transfers. It has no test in the project. |
| D3 `two_disks_from_before_a_change` | broken | | broken | It cannot be told from a real loss. |
| H24 `earlier_plans_are_never_dropped` | broken: 60 KB of growth, for a limit of 20 | 38, 12 and 3 KB | held twice, once with 16 KB | Probably the known issue that earlier models stay until the next change. In the two runs that held, the growth was in `earlier.bin`. |
| A8 `silent_host_delays_clients_after_change` | broken: `status` took 4.7 s | held, with 0.7 s | held | Probably load. |
| H1 `abandoned_floor_blocks_every_tool`, W7 `moved_controller_misses_trains` and its `--standby`, W12 `takeover_latches_train_twice`, A7 `export_times_blinds_recorders`, N5 and N6 | not set up | held | held | Probably load. |
| W7 `moved_controller_misses_trains --stalled` | not set up | not set up | held once, and not set up once | [Its change is too slow for the script](replaced-tests/trains.md). |
| D7 `large_state_never_starts` | not set up | not set up; held at a load under 100 | not set up, and then held | Planning took over 70 s. |
| D7 `recorder_never_catches_up_on_slow_link` | not set up | not set up; held at a load under 100 | held | Nothing was sealed in time. |
| A4 `large_checkpoint_stops_checker` | not set up | not set up; held at a load under 100 | held | A controller had a fifth of its triggers. |
| D13 `rate_collapses_on_busy_link` | not set up | held | held | It needs the full rate with no limit. |

## Adapted copies

| Script | Change | Second reading |
|---|---|---|
| `annotation_swallows_equation` | It expects exit 1 over a broken `assert`. | as strict |
| `stopped_copies_show_unsaved_ticks` | It reads with the `--to` that the refusal names. | as strict |
| `both_coils_on`, `both_coils_on_at_connect` | A split head must be refused before any write. The first then has the device refuse the write of a whole head. | as strict |
| `train_lost_in_move` | Trains pass throughout the change, and each must be latched exactly once. | Our first copy let a repeat hide a loss, which is mended. Nothing shows that a train fell inside the hold. |
| `mixed_versions_unnamed` | `status` itself must name the protocol. That found [a bug](bugs/n-status-hides-why-a-host-is-silent.md). | stricter |
