# A zone that was put back four times is undecided

Open in 0.5.0, and [since fixed](k5-unwritten-history-is-a-rival.md). Of 400 seeds of `seeds 8810000 400 --networks --standby --changes`, seed 8810153 ends with all three recorders of a zone refusing to start. The seed tries five changes, and then puts that zone's disks back four times amid other faults.
It shows no wrong value.

The simulator accepts that refusal only for an even fork or two rival histories, and finds neither on these disks. We do not know whether the audit is too careful here or the simulator's rule too narrow. No fix has been tried.

Test, expected to fail: `a_zone_whose_disks_are_put_back_after_a_change_goes_on_or_is_named_as_old`.
