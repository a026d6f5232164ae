# Gatherers, and a cycle's own copies of logic

## Problem

The planner had been tuned on seed 1 of each kind. On seed 2, `junctions` at three sites simulated at 46.3 Hz with an age p99 of 521 ms and 201 falls in six calm seconds. On 63 rented machines
it ran at 36 to 42 Hz with most lamps red, and at 47.2 Hz with a p99 of 477 ms when it had no standbys. `plan` had said 49.9 Hz and 378 ms.

The plan's windows showed two causes, and [the sensors' rule](just-in-time.md#a-second-design) had a third.

- **Every lamp waited for a slow way.** The `points` of a section need only its neighbours' track circuits. They have a stream, so they must not wait for a core, and take those sensors straight from their
  controllers. For a hub that is 170 links each way, through relays with periods of 20 ms. The lamp's stage read the `points`. So each spoke's sensor went through relays to the hub, and from there to every core,
  and had to be latched about 150 ms before its own core needed it.
- **A core paid for each member.** A member's cells took about 250 bytes a tick, of which 15 were values. Ten controllers write at ten moments of a tick, so their host's hop needed a long period too.

## Roofline

A one-core host has about 50 datagrams a tick, and its logs take 20. A core needs one datagram each way for each host of its members and for each other core. So it can serve about twelve hosts directly, which is 120 sections.
The way from a sensor to a lamp through a core is a scan, two commits, two crossings of the network with their echoes, and three waits for a trigger. That is about 130 ms on average, and a lamp then holds the value for 20.
The worst of a second adds a stall of 20 to 60 ms, since any host's stall stops a whole junction railway.

## Options

All figures are simulated on [loaded machines](small-machine-simulator.md#under-load) at three sites with no standbys, so that no needless takeover blurs them. They are single runs of 6 s, of the railways that ran on the
real machines. The first rows have seven cores with the hubs beside each. Each row after the first lacks one thing.

| `junctions` | Hz | Age median and p99, ms | Datagrams a second at the busiest host |
|---|---|---|---|
| **Copied logic and gatherers** | 49.3 | 249, 307 | 3,120 |
| without copied logic | 49.0 | 296, 400 | 4,405 |
| without the core's answers passing the gatherer | 49.5 | 235, 306 | 4,074 |
| without prompt cells between core and gatherer | 49.3 | 282, 335 | 3,002 |
| without gatherers, and so with smaller cores | 49.2 | 279, 354 | 3,341 |
| five cores | 49.5 | 232, 287 | 4,222 |
| one core for the whole railway | 49.2 | 293, 352 | 3,798 |

| `stations` | Hz | Age median and p99, ms | Datagrams |
|---|---|---|---|
| cores of 20,000 operations | 49.2 | 251, 319 | 2,780 |
| one core for the whole railway | 49.3 | 303, 380 | 3,465 |

The answers pass the gatherer although that costs 14 ms, since the real machines' rate follows their busiest host.

**Letting the `points` read through their core** would remove every relay from `junctions`. It was not built, since their streams would then stall with a controller that the model does not make them wait for.
The same promise rules out gatherers in a country, where a station's routes need only some of a host's field controllers.

## Wrong guesses

- We expected one core for everything to win, since no cycle then crosses the network. But 62 gatherers need relays, whose waits and echoes cost 45 ms. The prediction had a relay cost only a refresh, and chose that plan. It now adds the
  relay's own lateness.
- We expected wider windows to help on machines that stall. With margins of 60 ms on every hop, the rate fell from 49.5 to 49.2 Hz and the p99 rose from 287 to 330 ms.
