# D2: a second `change` stopped the railway while a host was down

Found by model-run outside testing of 0.4.0. The first change exited 0, and its recorders then waited for the dead host.

## Cause

A host has one set of processes that were started ahead, and no step said whose they were. The second change replaced them, or ended them as it gave up. The decided
plan's recorders then started as after a reboot, which needs all three.

## Fix

A host's leases have an owner, the plan that is to come, and every step names it. A Stage takes them over, unless the owner holds the controllers: then it waits, and fails if the plan has
changed meanwhile. A change that hears from any host that it has been displaced gives up. The last Keep counts only if that new recorder is waiting, which also covers one that was killed.

First come, first served was weighed. After a Ctrl-C the next change would wait for a lease to lapse, and two at once could each get half of the hosts. Refusing Stage only
during a hold would have left the time before the hold open.

`change` now renews the leases from Stage on, so a replay of over a minute no longer outlasts the waiting nodes.

Cost: the steps' format has changed, and each host gets one request a second during the last replay. A change that follows one that was killed in its hold waits up to 5 s.

Tests: `crates/lockstep/tests/service/interruptions.rs`.
