# New: a spare host that `change` added never found the plan again after losing its data

Found by model-run outside testing during the fixes. The deployment stayed `degraded` until that host was given its bundle again.

`change` writes a new host a bundle with no node, to be started on. That knew no other host, and nobody greets a host with which it shares no cells.

It now greets the hosts of the first zone's recorders, as any host without neighbours does. It also has the list of earlier plans: without that, it would take the change
before its own for news, find itself no part of that plan, and exit.

If a later change retires all three of those hosts, it still needs its latest bundle.

Test: `a_spare_host_that_a_change_has_added_finds_the_plan_after_a_wipe`.
