# New: a recorder that cannot reach a quorum keeps all others from opening an era

Found by model-run outside testing of 0.4.0. It was a stall: no wrong value was seen, and streams move within a second of the cut's end.

An era should open once a zone has all three recorders up, and every linked zone two. It showed in two ways, with 12 controllers in a line, in two zones on six hosts:

- Drop all packets between the hosts of `rec-0a` and `rec-1b`. No stream notices. Cut the power of every host, and start them all. Nothing has moved 30 s later, though four
  recorders each reach all six (2 runs of 2, and 1 of 1 with `rec-0b` for `rec-0a`). Without the cut it starts.
- Cut the host of `rec-0a` from those of `rec-0b` and `rec-0c` only. Kill `rec-1a` and `rec-1b` together, and let them restart: the run goes on. Do so again after 4 s, and it
  stands (2 of 2). To cut `rec-0a` off from everybody does no harm.

`status` says meanwhile that the recorders wait for a zone, which is up.

The cause was in `note` in `quorum/src/recorder/membership.rs`. Each `Canvass` renews `led_until` in its receiver, and ends that one's own canvass if the sender has
the lower address. Nothing asks whether the sender can ever succeed, so one that cannot leads for good.

In the simulator the second recipe did not stall as it stands: `rec-0a` still served after each of three restarts. So the test cuts it off from everybody for the first era, and
from its peers only after that. It then closes, and the next restart stalls. Both simulated stalls end 0.3 s after the cut does. Neither comes without the one cut, or with
`rec-0a` cut off from everybody throughout.

## The fix

An opener whose canvass has heard nobody new for 1.4 s goes to the back of the queue (`recorder/turns.rs`). Each canvass says how long ago that was, and the order is by that time
first and by address second. It goes on canvassing until another takes over, so a zone that comes back is noticed as soon as before.

Three other ways failed on paper:

- Every stuck opener canvasses for itself. With a zone that is really off, all 108 recorders would soon ask all others, which is what the order was made to prevent.
- A count of failures gives the order. A recorder that has just restarted would then lead until it had failed as often as the rest.
- A recorder that is called silent objects. In the second recipe, those who hear the canvass know nothing of the zone that it names.

Cost: each recorder that cannot succeed delays an era by about 2 s. While a zone is off, the turn goes round, and each opener connects to all the others once. A new opener names only
the zones that the last one did until it has waited itself, or `status` would name every zone for a moment at each turn.

Tests, which failed before, in `crates/testing/sim/tests/eras.rs`: `a_run_starts_after_a_power_cut_although_two_recorders_cannot_reach_each_other` and
`a_recorder_that_is_cut_off_from_its_peers_keeps_no_other_zone_from_restarting`.
