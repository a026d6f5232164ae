# K41: under overload, upgrades with no fault dropped lamps and halted

Open, and not reproduced. Found by [the outside check](../outside-check-0.5.md), which is model-run.

- **How it showed.** Lamps fell in 2 of 3 such upgrades, one at 640 controllers. The machine's load was over 450, and streams had gaps of 3 and 19 s.
- **What we tried.** Three hosts with six controllers, standbys and drivers ran on two cores, beside 8 and then 24 spinning processes. All 6 upgrades exited 0 with no fall, and took 22 to 50 s.
  That is a small railway, so it does not show that the find is gone.
  Later 20 small deployments with drivers shared four cores, at a load of 400. Several then had no live lamp for a minute before any upgrade had begun, so at that load a fall says nothing about the upgrade.
- **What may have caused it.** Two ways in which an upgrade dropped lamps with no fault have been closed since: [one slow disk](q-upgrade-beside-a-slow-disk.md), and [leads that went home during a slow step](k162-slow-drivers-restart-under-a-leader.md).
  An overloaded machine has both. But a gap of seconds drops lamps with or without an upgrade, and the check did not tell these apart.
- **Test.** There is none, since we have no case that fails. One that starves the hosts until a lamp falls would fail with no upgrade too, and so would not show this bug.
- **Once more, beside a cut link.** The script in which an upgrade once handed a lead across a cut link saw a lamp fall in 1 of 18 runs, on a machine with a load of over 100. Its details were not kept, and the 16 runs after it held. One guess is that the leader's host had missed a survey, which may hide the cut from the check of the successor. We have not tried that.
