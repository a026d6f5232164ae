# A retired host's gateway fought for its lamp

Found by model-run outside testing. After a change or a replacement had moved a lamp to another host, it fell 272 times in 3 s.

## Cause

The retired host left its last catalogue, so its drivers took its end for a stop. A gateway then writes the safe value for good.

## Fix

A host that learns that it has been replaced or retired leaves a catalogue with no controllers. Its drivers say that their signals are gone, leave their lamps safe once, and fall silent.

We also weighed letting any gateway fall silent while its host is down. But then each stop would trip the watchdogs, and a head could go dark where it shows Red today.

## Test

`the_gateway_of_a_retired_host_falls_silent` in `crates/lockstep/tests/field/modbus`.

## What is left

A host whose `lockstep host` is not running learns nothing, so its drivers must be ended by hand, as the guide now says.

## Cost

Once the old gateway is silent, the watchdog trips. So a head whose watchdog turns all coils off is dark until the new host's gateway writes it, where it showed Red. Model-run outside testing saw that at `replace --now`.

The old gateway could write Red until the new one begins, but a replaced host is shut out and ends, so nothing can tell its gateway of that moment. A fixed time would bring the fight back whenever the new machine is quick.
Reading the lamp back would show the new gateway only once that lights it, at the cost of a blink, and no cycle has time for those reads.
`a_replaced_hosts_head_is_kept_from_going_dark_until_the_new_machine_runs` is expected to fail.
