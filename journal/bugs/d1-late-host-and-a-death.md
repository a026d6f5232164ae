# D1: a late host, an interrupted `change` and one death stopped everything

Known as an unexplained stall under load (K21). Model-run outside testing of 0.4.0 found the cause: h2 is 0.7 s late during the hold, `change` is killed at the
decision, and h1 dies. The railway stood until h1 was back, despite standbys.

## Cause

`change` decides once two recorders of a zone have the old plan's last volumes. The third, started ahead, looked once at whether its shelf was complete. It was not, so it started as
after a reboot, which needs both peers.

## Fix

A recorder that was there when its store was made knows it to be no copy, however long it waits. So it lets the mender fetch the volumes, and then founds. To the
protocol that is a pause before its first step, so the core and its model check are unchanged.

Waiting for all three before the decision would also have worked here, but every change would then wait for the slowest host while the streams stand still.

Not covered: a host that was down at Stage has started nothing ahead, and still needs both peers when it is back.

Test: `a_recorder_that_was_too_late_for_the_last_volumes_serves_without_a_host_that_then_dies`, in `crates/lockstep/tests/service/interruptions.rs`.
