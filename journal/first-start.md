# Telling a first start from a wiped disk

## Problem

The log is safe only if a disk counts as whole when the run is created, or after a merge. On one
machine, `run` marks the disks before it writes the manifest, and never again. On several, a host starts
from a bundle and an empty directory, and that looks the same on the first day as after a re-image. If
two re-imaged hosts counted as whole, they would outvote the third and save other values from tick 0.

## Options

Weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Ship whole disks, or a first-start mark, in the bundle | Copying the bundle to a blank machine is exactly what an operator does after a wipe. |
| `host --init`, once | It ends up in the service unit or the provisioning script, and is then a wrong default. |
| A one-time `start` from a client | An extra step. To survive a crash halfway it needs disk numbers and a stored roll anyway, and a rerun after a total wipe begins at tick 0 just the same. |
| Begin when all three recorders are blank | Three wiped recorder hosts would begin again under controllers that are still running elsewhere. |
| Neighbours as witnesses | Chosen. |

## Choice

An empty data directory draws a number. Each host durably keeps the first number that it hears from each
neighbour, before it answers. A host marks its disks whole once *every* neighbour has kept its number,
and takes one denial as final.

"Every" matters. With a majority, two wiped hosts of three would vouch for each other; a test holds the
third down and checks that they wait. And since a host began only after all neighbours had stored its
number, any one of them with its data is a witness. A replacement has a generation above 0, and never
asks. The greeting that carries the number also carries a replacement's address, and its refusal fences
the old host, so there is one message between supervisors.

The price is that a first start waits for all neighbours. What is left: if a host and all its neighbours
are wiped together and get fresh copies of their bundles, nothing anywhere remembers the run. A mark in
the bundle covers the case where only the data directories are wiped.

## Seen

On Linux network namespaces of one loaded machine, with an MTU of 1,500 and an ordinary user: with 16
hosts and 640 controllers, streams moved again 0.73 s after a replacement was started at a new DNS name.
With 3 hosts, an old host that was cut off and left running exited 0.85 s after its link came back.
`verify` passed both times.
