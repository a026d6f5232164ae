# New: a host that crashed while it gave up an undone plan never served again

Found by the control plane's simulator, in 5 of 40,000 seeds. It was not reproduced on real processes.

A host from an undone change first clears its record's notes, and then sets its disks and its plan aside. After a crash between the two, it had the undone plan and no notes. If the railway was two changes further, the host
took that for news and followed it. Its disk kept a store of the undone plan under a fresh stamp, so its recorder refused to start until somebody moved the disk.

A greeting lists all the sender's plans. So a host now disputes a later plan that does not descend from its own, and is overruled again.

The first fix cleared the notes last. A crash before that left the undone history's notes on a host with the true plan, which handed those starts to its neighbours. The next host from the undone change then believed them.
The simulator showed that in 98 of 3,000 seeds.

Test: `a_host_that_crashes_as_it_gives_up_an_undone_plan_is_repaired`, and the rule `NoForks`.
