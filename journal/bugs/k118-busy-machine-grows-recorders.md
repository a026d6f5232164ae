# K118: a busy machine's recorders kept growing

Model-run outside testing of 0.5.0 found it, with the script `busy_machine_grows_recorders`. Beside busy loops no volume was sealed, and memory and journals rose in a straight line.

**Cause.** Volumes are made and judged at the lowest priority, whatever the backlog, while commits go on at full speed.

**Fix.** A recorder whose journal has reached 22 MiB does its background work at the usual priority for ten minutes. That is before the third seat's turn to seal, at 24 MiB, so one volume is always made and judged in that way.

**Cost.** On a machine with no idle time, sealing now competes with the controllers. Work that has begun at the lowest priority must end there, since no process may raise its own.

**That was not enough.** The script still failed. The longest journal now had 26 MiB, and memory stayed near 1,250 MiB for half a minute, but its peak of 1,642 is over twice the 637 of calm running.

**A second attempt.** Before such work, a recorder now tries whether the lowest priority gets a fortieth of a core, and otherwise does not lower its own. Its sealer then ran at the usual priority, as `/proc` showed.
But [sealing every 10 s](k120-volumes-lack-half-a-minute.md) had all three recorders at work at once, and the peak was 1,153 MiB against 447. Later seats now wait longer on such a machine.
The script then held twice, with peaks of 576 MiB against 362 and 569 against 377, and journals of 11 MiB.

The script still failed in one run of two, so [sealing no longer lowers its priority at all](../memory-in-a-burst.md).

**Test:** `recorders_on_a_machine_with_no_idle_time_need_less_than_twice_their_usual_memory` takes two minutes and every core, so it runs only on request.
