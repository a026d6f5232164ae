# What broke at each step of scale

The figures are in [performance](../docs/performance.md#separate-machines). No step gave a wrong value.

| Step | What broke | What was done |
|---|---|---|
| 640 on one machine | Nine segments cost twice the media CPU of three. | [Larger segments](segment-size.md). |
| 640 on 2 cores | Timers starved the media and recorders, and nothing moved. | [Controllers yield](controller-cpu.md) when cores are short. |
| 640 on 16 network namespaces | Hosts that were all wiped began again at tick 0. | [An explicit first start](first-start.md). |
| 640 on 16 machines | Nothing in the protocol. `junctions` fell from 92% to 86% of its bound, and to 69% with loss. | Nothing yet; see below. |
| 1,000 on 6 machines of 2 cores | `line` ran at 38.6 Hz. | Nothing. 167 controllers, recorders and the network's tunnels seem too much for 2 cores. |
| 10,000 on 58 machines of 2 cores | The same shortage, and `status` gave up on every host. | Larger machines. |
| 10,000 on 24 machines of 8 cores | The rate held. `status` still left most streams' counts out. | Nothing yet. |
| 3,000 and 6,000 on one machine of 32 cores | `line` fell to 1 and 10 Hz, once each, while other work ran there too. | Nothing. The cause was not found; 42 or more recorders sharing one disk is the suspect. |

## Junctions over a network

A junction's links go to sections anywhere, so nearly all of its cycles cross machines, and every tick
waits for the slowest of hundreds of datagrams. On a line, only one link in 40 leaves its host. That is
the likely reason why 1% loss costs the line nothing and junctions a fifth of their rate: a lost
datagram is resent only after a round trip, and on junctions some datagram is lost in every tick.
Sending each changed cell twice, one refresh apart, would test this, and has not been tried.

The expectation was that shadows would recover the difference. They did not (42.3 against 43.1 Hz): cores
shorten cycles along the line, which already stay within a host.

## 10,000 controllers

On the small machines, `verify` passed on 56 million values, but the slowest stream had 897 ticks when the
fastest had 1,621. On the large ones the spread was 44 ticks, and a host's CPU and traffic were those of a
cluster an eighth the size.

The client is the one part whose load grows with the cluster. `status` waits half a second for everyone
together, and must open a TLS connection to every supervisor and recorder, which is over 150 here. Twelve
calls of twelve came back incomplete. That wait is the likely cause; it should grow with the number of hosts.
