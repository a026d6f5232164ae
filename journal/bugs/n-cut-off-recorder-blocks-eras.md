# New: a recorder that cannot reach a quorum keeps all others from opening an era

Found by model-run outside testing of 0.4.0. It is open, and no fix was tried. It is a stall: no wrong value was seen, and streams move within a second of the cut's end.

An era should open once a zone has all three recorders up, and every linked zone two. It showed in two ways, with 12 controllers in a line, in two zones on six hosts:

- Drop all packets between the hosts of `rec-0a` and `rec-1b`. No stream notices. Cut the power of every host, and start them all. Nothing has moved 30 s later, though four
  recorders each reach all six (2 runs of 2, and 1 of 1 with `rec-0b` for `rec-0a`). Without the cut it starts.
- Cut the host of `rec-0a` from those of `rec-0b` and `rec-0c` only. Kill `rec-1a` and `rec-1b` together, and let them restart: the run goes on. Do so again after 4 s, and it
  stands (2 of 2). To cut `rec-0a` off from everybody does no harm.

`status` says meanwhile that the recorders wait for a zone, which is up.

The cause, by reading, is in `note` in `quorum/src/recorder/membership.rs`. Each `Canvass` renews `led_until` in its receiver, and ends that one's own canvass if the sender has
the lower address. Nothing asks whether the sender can ever succeed, so one that cannot leads for good.

In the simulator the second recipe did not stall as it stands: `rec-0a` still served after each of three restarts. So the test cuts it off from everybody for the first era, and
from its peers only after that. It then closes, and the next restart stalls. Both simulated stalls end 0.3 s after the cut does. Neither comes without the one cut, or with
`rec-0a` cut off from everybody throughout.

Tests, expected to fail, in `crates/testing/sim/tests/known_issues.rs`: `a_run_starts_after_a_power_cut_although_two_recorders_cannot_reach_each_other` and
`a_recorder_that_is_cut_off_from_its_peers_keeps_no_other_zone_from_restarting`.
