# Ports that were deleted during a change ended the host

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** The host exited 1 with "No such file or directory", in 6 of 9 tries.
- **Cause.** Each renewal of a hold writes a file beside the ports, and any error of that ended the host, before the round that makes new ports.
- **Fix.** A missing directory now starts that round at once. The new ports get the hold before any controller starts. The old controllers may fire a few ticks more, which at worst fails the change, since the recorders decide on its tick.
- **Test.** `a_host_whose_ports_are_deleted_just_before_a_change_holds_it_starts_its_nodes_again`. It has to win a race, and failed in 1 of 3 runs without the fix.
