# New: tests of a parting lamp and of counts failed on a busy machine

Found by running the tests. In both cases the test was wrong.

`each_host_has_its_driver_and_only_the_leaders_gets_values` gave up waiting for a line in 8 of 14 runs at a load of about 500. After the leader's host is killed, it waited for one line with both the safe value and `standby`.
But a lamp that has already fallen is left with a line that has no value. With the driver or the controllers paused for a second before the kill, the same steps hung there in 6 of 6 runs, with the lamp at its safe value.
The test now waits until the lamp is left, and requires that its last value is the safe one. We first suspected the write-off of the dead host's recorder, which is merely the last thing that the hosts print.

At a load of up to 1,100, the standby's driver then began with the safe value in 3 of 11 runs. A new driver does that if it has not learned within 700 ms that the other host writes the lamp, which we take for the cause.
The test now starts another driver in just that case, and still needs one that leaves the lamp alone.

`an_undefined_output_stops_alone_and_is_reported_with_its_line` once got no counts from `status` of a stopped run. `status` answers within a second, so it gives null for disks that take over 750 ms to open, as it did for a disk that we kept locked.
That test, and the others that took a count from a single `status`, now wait for the first that has one, and compare that.
Those of resumes, ended streams and upgrades still fail at a null that comes sooner than those 750 ms.
