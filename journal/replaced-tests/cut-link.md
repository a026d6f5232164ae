# Tests that the detour round a cut link changed

`two_hosts_reboot_although_one_cannot_reach_the_third` and `a_recorder_that_is_killed_again_before_it_serves_restarts_beside_a_cut_link` were expected to fail. They stand in for the network between recorders' cores, and dropped every message between seats 0 and 2.

The fix is in the process that carries those messages. So for the 400 rounds after the restart they now pass a request of a recorder that does not serve, and its reply, as that process does. The cut, the restarts, the number of rounds and the rate that they demand are the same, and no
message passes in the rounds that are measured.

A model that had not written the change checked both, and found them as strict.
