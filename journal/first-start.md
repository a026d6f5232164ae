# Telling a first start from a wiped disk

## Problem

The log is safe only if a disk counts as whole when the run is created, or after a merge. On one
machine, `run` marks the disks before it writes the manifest, and never again. On several, a host starts
from a bundle and an empty directory, and that looks the same on the first day as after a re-image. If
two re-imaged hosts counted as whole, they would outvote the third and save other values from tick 0.

## Options

Weighed by argument. The last was built first, and the one-time step was added later.

| Option | Why not |
|---|---|
| Ship whole disks, or a first-start mark, in the bundle | Copying the bundle to a blank machine is exactly what an operator does after a wipe. |
| `host --init`, once | It ends up in the service unit or the provisioning script, and is then a wrong default. |
| A one-time `start` from a client | An extra step. To survive a crash halfway it needs disk numbers and a stored roll anyway, and a rerun after a total wipe begins at tick 0 just the same. |
| Begin when all three recorders are blank | Three wiped recorder hosts would begin again under controllers that are still running elsewhere. |
| Neighbours as witnesses | Chosen, but not enough. |

## Choice

An empty data directory draws a number. Each host durably keeps the first number that it hears from each
neighbour, before it answers. A host marks its disks whole once *every* neighbour has kept its number,
and takes one denial as final.

"Every" matters. With a majority, two wiped hosts of three would vouch for each other; a test holds the
third down and checks that they wait. And since a host began only after all neighbours had stored its
number, any one of them with its data is a witness. A replacement has a generation above 0, and never
asks. The greeting that carries the number also carries a replacement's address, and its refusal fences
the old host, so there is one message between supervisors.

The price is that a first start waits for all neighbours.

## Witnesses were not enough

If a host and all its neighbours were wiped together and got fresh copies of their bundles, nothing
remembered the run, and their zone began at tick 0 with new inputs. With three hosts that is one
provisioning script run twice. It was documented as a limit, but it re-emits saved ticks with other
values, by default and in silence.

No scheme among the hosts can close it: their state is then bit for bit that of the first day. So the
memory has to be elsewhere, and `begin` keeps it beside the bundles. The objection in the table, that a
rerun begins again, was wrong: the stored roll names the first disks, so a rerun invites no new one,
and a finished roll invites none. `begin` may therefore sit in a provisioning script. The witnesses
stay, because they are what lets a wiped host rejoin with no command.

## Seen

On Linux network namespaces of one loaded machine, with an MTU of 1,500 and an ordinary user: with 16
hosts and 640 controllers, streams moved again 0.73 s after a replacement was started at a new DNS name.
With 3 hosts, an old host that was cut off and left running exited 0.85 s after its link came back.
`verify` passed both times.
