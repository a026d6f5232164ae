# Breaking a tie at a cut link

[One decision for each host](leaving-a-strained-host.md) has since replaced this.

A probe moves one lead if that lessens the number of neighbours that it misses. Where two hosts stand by for each other and the link between them is cut, [no single move does](bugs/k158-cut-between-paired-hosts.md).
Any other cut has a move that gains, since one end has its other instance on a third host. Only the last option was built.

| Option | Verdict |
|---|---|
| Break a tie towards the lower controller number | The boundary walks along a line that is numbered in order, and stops at any other local minimum. |
| Break it towards the lower host | It stops at a junction, where a move costs two neighbours and gains one. Each step also takes a probe of 2.5 to 4 s, so a host with 40 controllers would take two minutes. |
| Carry the cells through a third host | It would end the stall with no takeover, but needs routes that the plan has not budgeted. |
| **Have one host resign all leads that the other can take** | One step for any shape. Only the supervisor knows which leads share a host, and which host is silent. |

The supervisor decides nothing that bears on a value. It sends the signal that `switch` sends, and the recorders elect as ever.

One fixed direction is not enough, since a controller with no standby may pin one side. So the hosts take turns by their own clocks, and each has one turn.

**Cost.** The streams stand for 4 to 5.5 s, or 3 s longer if it takes the second turn, where one takeover takes 2.5 to 4 s. The first 1.5 s let a single takeover at the other end come first. If a neighbour is dead while such a link is cut, the leads move for nothing, once each way.
If each host has a controller with no standby, or a driver that the other lacks, the stall stays, since neither host can run everything.
