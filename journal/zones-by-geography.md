# Zones and routes across three sites

## Problem

On 63 one-core hosts at three sites, a plain `line` had lamps over 500 ms old, where the physics allows about 80. A zone was six hosts in the file's order, so all six were at one site, and two of its
recorders sat on hosts of other zones. Each of those exchanged logs with about eleven peers. The router then relayed logs, without regard to the delay between sites, and gave every hop of a busy host the same long period.

All figures here are [simulated](small-machine-simulator.md), in single runs of 4 to 8 s.

## Roofline

A one-core host has 60 datagrams a tick, sent and received together. Ten controllers write at about eight of a tick's ten refreshes, so a peer with no period costs 16 to 18. A host needs two peers at the least, since its log
must reach two other sites. If those two are also the only hosts whose logs it records, logs cost 36 datagrams with no period and 20 with one of 4 ms. The recorders' words to each other then travel in the same datagrams, for nothing.

## Options

| Option | Result |
|---|---|
| Recorders write to each other only every 40 ms | Not built. It delays `watch` and elections, and with the next option it saves no datagram. |
| **A zone takes a host from each domain in turn, and small hosts form zones of three** | On `line`, the busiest host went from 2,900 datagrams a second to 2,000. From an output's firing to its lamp went from 54 ms to 20, together with the [gate](gate.md). We did not measure the two apart. |
| Search the zone's size in the trials | Not built. A host without a recorder has three peers for its logs, and one with a recorder in a zone of three has two. So no larger zone is cheaper for any host. |
| Keep recorders off hubs' hosts, as before | It left three zones short of a seat, by the count. A hub now counts as half of its host's room. |

**Periods come before relays.** A relay adds two periods, two queues and a third host's stalls, and the echo that dates a row pays them again. Each millisecond now has a price, which is six times as high for logs and cycles.
Each hop gets its own period, by the datagrams that it saves for its delay.

**A budget that cannot be met is not chased.** With one recipe for `junctions`, chasing it gave 31 Hz and a p99 of 750 ms, with 5,000 datagrams at the busiest host. A target 1.9 times as high gave 40 Hz and 381 ms, with 5,270.
So if no routes meet the budget, hosts may have 30% more than the best routes would give.

## What failed

- **No relays at all** on `junctions`: 6,660 datagrams at the hubs' hosts, needless takeovers, 45.8 Hz. A third of the sections have a stage that reads only their neighbours' track circuits. Such a stage must not come to depend on a core,
  so each large hub sends its sensor to most hosts.

## What is left

A dead site doubles the load of the next one's hosts. Where a core's standby is itself busy, a takeover gave it 7,800 datagrams a second.
