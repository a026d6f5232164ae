# A trial of the gate

The trial found no uncommitted value in use, and no understated age. It was small.

## What was run

The binaries were built before `d51a8323` and `fae8faab`, so those two commits and links were only read.

One run had three controllers with standbys on three hosts, as real processes, at a load of 280 on 32 cores. Each host had a driver whose readings never repeated.
In about 20 seconds it met 12 faults: a long pause and a kill of controllers, three stops of controllers while recorders were paused, slow commits, a killed recorder, three power cuts of a host
(one with an old disk), and two changes.

All 7,054 values that the drivers printed equalled the export. Seven of the eight streams were also worked out by a script from the committed inputs, and agreed.
None of 3,562 ages was under the time since its scan had been written. The least margin was 0.9 ms.

The simulator passed 100 seeds from 7,710,000 with each of `--standby --images`, `--standby --changes` and `--standby --networks`.

Bad bits in a medium, cuts of the network, freezes and long spells of slow commits were not tried on real processes.

## Found by reading

The first and the last have since been reproduced and fixed.

| Rank | Find |
|---|---|
| 2 | [A driver can skip a committed tick](bugs/n-driver-skips-a-tick.md). |
| 3 | A controller's claim no longer covers all that its lamps have shown, since a lamp takes a value before the controller sees the receipts. If the controller dies then, and two disks go back to just before that commit, its claim cannot show the loss, and the ticks may be latched again. That is beyond the covered faults. Two attempts did not get a lamp ahead of its controller, and so show nothing. |
| 1 | [A driver dates a proof by when it samples it](bugs/n-driver-hides-a-freeze.md), and not by its arrival. That wait hides as much of a freeze, usually up to one trigger's time. The lamp then ignores the controller's corrected age for the same tick. The simulator's test samples every millisecond, and so cannot show this. |
