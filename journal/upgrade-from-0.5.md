# From the real 0.5.0 to another protocol

Until now, upgrades had only been tried between two copies of one program. This trial began on the binary of `4187ddea`, which has protocol 6 and store format 6: two areas of three hosts, with standbys, a driver on each host
and a link between the areas. It installed this version, and gave the guide's `upgrade --stop --restart-drivers`. It then required every lamp lit, both areas healthy, every earlier value unchanged, and `verify` to pass.

The command was also killed at several times after its first order, and given again. One such trial failed: given again at once, the command found a host in mid-restart, and exited 1 with "does not answer".
It now asks such a host again for up to 10 s. The test is `an_upgrade_waits_for_a_host_that_is_just_restarting`.

Five of six trials passed before that, and four of four after it, each of which gave the command again at once.
