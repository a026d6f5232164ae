# New: on slow disks `switch` often fails, and a takeover takes 0.6 s

Found by model-run outside testing of 0.4.0. `switch` is fixed, and the gap is open. No wrong value was seen.

An fsync of up to 100 ms is supported. Run 9 controllers in a line, with standbys, on four hosts, and delay each recorder's fsync by 90 to 95 ms
(`strace -p PID -e inject=fdatasync,fsync:delay_exit=95000`). `status` says healthy, at 50 Hz.

- `switch` one controller after another, a second apart. Some exit 1 after 5 s with "did not change over": 3 of 6, 2 of 8, 0 of 8 and 1 of 8 in four runs, and 0 of 16 with a
  delay of 1 ms.
- Pause a leader. Its stream has a gap of 580 to 705 ms, against 90 and 110 ms with a delay of 1 ms.

The causes come from reading. A resignation lapses after 12 triggers (`RESIGNING` in `quorum/src/beat.rs`), and `switch` asks only once. An election takes about three recorder
steps, each with its fsync, so it depends on their phases. And the detector counts at most 10 ms of each step (`LONGEST_STEP` in `recorder/detector.rs`), which stretches its
time-outs nearly tenfold.

In the simulator, with an fsync of 95 ms, 4 of 12 leaders that resign still lead 5 s later, and a paused leader leaves a gap of 759 ms. With 1 ms it is none, and 103 ms.

A resignation now lasts 3 s. The leader goes on counting its beats meanwhile, since its drivers' hold on their lamps hangs on the echoes. The test is
`a_leader_that_resigns_is_replaced_on_slow_disks`, in `crates/testing/sim/tests/takeover.rs`.

We tried counting up to 100 ms of each step. In eight seeds the gap fell from 665 to 760 ms, to 475 to 570, and a recorder that stalls would then blame its writers. So we left it. On such disks a sound leader is seven beats ahead for half of the time, and is then silent for up to two
steps, so its patience would have to grow by as much. `slow_disks_do_not_stretch_the_time_out_for_a_paused_leader`, in `known_issues.rs` there, is expected to fail. Its limit of 510 ms is no
documented figure: it is the longest time-out on quick disks, 130 ms, and four commits.
