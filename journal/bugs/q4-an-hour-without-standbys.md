# Q4: an hour with no standbys was untested, and its record might not fit in memory

Known before, as part of K43.

`lockstep chaos --kind junctions --controllers 640 --trains 640 --calm --seconds 3600` ran on `164cd25`, with seed 3491709567. It kept every promise that it tried, over 640 million values, 413,978 sets and 201,905 trains.
No process restarted. The largest process took 613 MiB at its peak, and the check about ten minutes. The record took over 3.5 GB of disk.

Builds and other tests held the machine's load between 40 and 1,100 on 32 cores, so the run says nothing of speed: the slowest stream had 30.8 Hz. Gateways lapsed 10,081 times, which excused about half of the trains,
and the one that was not seen.

Still open: `chaos` injects no power cut, failed fsync or memory image. The simulator and other tests do, and the manual says so.
