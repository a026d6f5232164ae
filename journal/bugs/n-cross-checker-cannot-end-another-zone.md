# No change could go round a dead pair in a deployment with a second zone

No release has had it. Model-run outside testing found it on six hosts: all five attempts ended with "it took too long", so the railway stayed stalled.

To go round a stream that stands still, the cross-checker needs each zone's last volume. It asked by a client's route, which a host may use only at its own recorder. It tried again for longer than `change` waits, so the refusal never showed.
The tests of dead pairs had not met a zone with no recorder on that host. The route is now also served to the recorders' hosts, which could already read the same values.

We first blamed the time-outs for silent hosts. A trace of the cross-checker's system calls showed two quick answers before each wait.

Test: `a_change_goes_round_a_dead_controller_although_a_zone_has_no_recorder_on_the_second_machine`.
