# A14: `watch` said that every copy of a volume was missing or damaged, and nothing was lost

Found by model-run outside testing of 0.4.0, in 2 of 4 runs of one seed of its random faults. The cause was not known, and the last export was whole.

Five more runs of that seed did not show it, nor did two with only disk errors and changes. I first suspected the last volume of a plan, which only two
recorders get at a change, and then an old host's shelf being cleared under a client that has the old plan. Reading ruled both out: the message needs
all three keepers to answer "not found", and any other answer gives another message.

One of that load's faults has disks give `EIO` until a reboot, on any number of hosts. A host answered "not found" whenever it could not open the file. With
all three keepers in that state after a change, 0.4.0 gives exactly this message. A `watch --cursor` meets it most, as it reads earlier plans' volumes at each
start. The original runs' records were not at hand, so that this was their cause is an inference.

Recorders ask by the same route, and may give up a volume that no peer has. So the wrong answer was not harmless.

- A host whose recorders' directory cannot be read now answers 503.
- The experiment showed a second fault: with the keepers merely off, `watch` exited 1. It now reports a stall and waits, as it does for recorders.

A single file that gives `EIO` still counts as damaged, so that a peer can give it up. There is no cost. `tests/service/away.rs` shows both.
