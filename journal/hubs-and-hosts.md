# Which controllers share a host

## Problem

`junctions` at 640 on 16 machines of 2 cores lost several Hz to its hosts' load, and one run fell to 28 Hz for no
known reason. At 10,000 on 24 machines of 8 cores it ran at 8.1 Hz, where `line` held 49.8.

## Finding the bottleneck

We sampled each host's CPU and interfaces, and a trial build of the medium reported its lateness, its cells by kind, and each
datagram's time on the way above its link's least.

| Seen | Cause |
|---|---|
| At 10,000, most hosts sent 150 to 230 Mbit/s, and the last one 790. Its two media took 1.7 cores. | A group grows by taking whoever has the largest share of its links inside. That is never a junction, so all were left for the last host, whose load grew with the cluster. |
| At 640, our processes took about 0.4 of a host's cores, and the network's tunnel about 0.85. | The tunnel costs by the packet, and a medium sends one to each busy peer at every refresh: up to 7,500 a second. |
| Above about 1.4 busy cores, datagrams waited 3 to 15 ms at the median, against 0.5 elsewhere. Two trials fell to 28 Hz. | In the one whose logs we read, a slow machine held hubs and a recorder. Every tick waits for the slowest host. This is probably the unexplained run too. |
| Without shadows, a recorder's host passed up to seven times as many cells for logs as between controllers. | A zone of 240 controllers spanned six hosts, and each of those sent to all three recorders. |

So the thing to lower is the packet rate of the *busiest* host.

## Options

One model and one set of clocks, at 1% loss and a 4 ms round trip, under the load of `chaos`. Each cell is one run. The machines' own
hosts grew busier from round to round, and took up to 0.4 of a core from some, so compare rates only within a round.
Packets are thousands sent a second with shadows, by the median host and the busiest.

| Round | Design | Hz with shadows | Without | Packets |
|---|---|---|---|---|
| 1 | as it was | 42.3 | 39.8 | 5.5, 6.7 |
| 1 | hubs dealt evenly to all hosts (`6670f31`) | 39.2 | 38.6 | 6.6, 7.5 |
| 2 | as it was | 40.9 | 36.6 | 5.2, 6.5 |
| 2 | hubs gathered, 2,500 links to a host | 27.8 | 38.2 | 3.9, 6.2 |
| 2 | the same, and zones of three hosts (`ba5030a`) | 27.7 | 40.3 | 3.6, 6.1 |
| 2 | the same, with all hubs on one host, which had no recorder | 37.8 | | 3.4, 6.7 |
| 3 | as it was | 35.0 | 36.1 | 5.2, 6.3 |
| 3 | 2,500 links to a host, and no recorder beside hubs (`7095252`) | 34.5 | 38.0 | 3.7, 5.3 |
| 3 | the same, repeating only cells between controllers | 34.5 | 37.0 | 3.6, 5.2 |
| 3 | the same, never repeating alone | 35.7 | | 3.3, 5.9 |
| 3 | the same, every link resting after each send | 39.5 | 36.9 | 2.7, 4.7 |
| 3 | 1,250 links to a host | 38.1 | | 4.5, 5.8 |
| 3 | the same, resting | 41.9 | | 3.2, 4.3 |
| 4 | 1,250 links to a host | 39.1 | 36.5 | 4.6, 5.9 |
| 4 | the same, all links resting | 41.5 | 37.5 | 3.3, 4.2 |
| 4 | **the same, resting only while a medium is late** | 42.0 | 36.7 | 3.6, 4.7 |

## Choice

- **Hubs are gathered, up to a limit for each segment.** Dealing them out evenly was the obvious cure for 10,000, and made 640
  worse: a host with a hub talks to every other. The limit keeps the busiest host from growing with the cluster, and in a large
  one it comes to dealing them out.
- **A zone spans three hosts**, so each exchanges logs with two others, and keeps one of its own three copies.
- **Hubs' hosts hold no recorder**, where enough others can.
- **A late medium halves its datagrams**, and asks its peers to. Resting always would add a millisecond to the mean hop on machines
  that have no need of it. The medium's clock is as it was; a hop only gets slower, never faster, than the standard conditions say.

Sending cells between controllers ahead of those for logs was not built: on a sound host a whole refresh took 0.1 to 0.2 ms.

## Result

Against `d059d9e`, in turn on 16 new machines, with the same three fresh seeds. Other changes landed between the two commits too.

| Hz | `d059d9e` | `06756d7` |
|---|---|---|
| 1% loss, 4 ms, with shadows | 45.1, 46.8, 44.3 | 46.2, 48.8, 39.9 |
| the same, without | 41.1, 40.8, 39.2 | 40.9, 41.5, 40.7 |
| no loss, 2 ms, with shadows | 47.5, 47.0, 48.8 | 47.1, 48.3, 48.1 |
| the same, without | 42.1, 42.1, 40.9 | 42.7, 43.2, 42.0 |

The median host sent about 30% fewer packets with shadows, and half as many without. The rate gained little, because these machines were seldom
starved. For the 39.9 the planner had bought 3,340 shadows, where the others had about 1,000, and the hosts sent over twice the bytes. Once recipes had to pay
for their traffic (`2279da2`), those three seeds gave 48.5, 48.6 and 48.9.

At 10,000, three seeds gave 38.9, 37.4 and 31.5 Hz, where one had given 8.1, with a planner that also sent about a third fewer rows. The busiest host sent
200 to 230 Mbit/s, and its two media took 0.9 of a core at most. In the slowest run, one machine lost 1.5 cores to its own host.

## What is left

Without shadows the rate hardly moved, since it is set by [the network's delay](scale.md#junctions-over-a-network). No allotment can remove that: a junction's
sections lie anywhere, and the largest has four hosts' worth.

At 10,000, each of 48 media talks to all the others, so a host sends 40,000 datagrams a second, against 18,000 on three hosts.
That share of a host's load still grows with the number of hosts. One medium for each host would quarter the pairs, but the two together
took 0.8 of a core, and a medium has one thread. It was not tried.
