# Leaving a strained host, or a bad link

## The problem

One lockstep model waits for whichever machine is late, and only a silence moved a lead quickly. On `f04df5c6`, with 48 controllers on six hosts, a link that lost 82% held every stream at 18 Hz, and a medium that
ran for 2 ms in 42 held them at 23 Hz. No lead moved. A full cut stalled them for 4 s. On 63 rented machines, ten received 77% of the datagrams that were over 60 ms late, and most of that delay arose in the network's queues,
where a controller's note on its own punctuality could not see it.

## What was built

[The manual](../docs/internals/strain.md) has the rules. A medium times its cells, and a pure steward in each supervisor decides. `punctuality.rs` and `cut_pairs.rs` are gone.

## Options for the measure

| Option | Verdict |
|---|---|
| The round trip of the highest frame, which the pace uses | Argued. After a stall the highest frame is fresh, so it sees no stall, and it sees no loss. |
| A time stamp in each frame, judged by the receiver | Argued. It is exact, but needs the clocks' drift, an echo for the way out, and a second measure for a cut. |
| A delay for each frame | Argued. At 82% loss a lost frame is noticed within about 30 ms, while its cell takes five tries. |
| A delay for each cell, less a flat 25 ms and twice the hop's period | Built first. It met the gross cases, but on recorded stalls 45 of 63 hosts measured nothing, and 4 left in 36 s. |
| **The same, with the hop's period and a tick forgiven only to the cells that left before the receipt's last frame** | Kept. The last frame's round trip is exact, so it needs to tolerate only 15 ms. |

The median over links is the host's share. The least would be zero whenever one link is lucky, and the mean would blame a host for one bad peer.

## Options for telling a bad link from a dead peer

| Option | Verdict |
|---|---|
| Wait until a dead peer's leads must have moved | Argued. That takes up to 350 ms at three sites, which leaves no time within 500 ms. |
| Resign at once, since the recorders elect only a live standby | Argued. A partner that stalls for 300 ms would wake to all the leads, and a site's loss would move the leads of every host beside it. |
| Tell all peers of each fault, and have all probe | Argued. A host that is late would get 1,000 more datagrams a second. |
| **Ask only the partner, and the recorders' hosts about the partner** | Kept. An answer counts only if the peer was heard after the question, since a link that is idle looks sound. |

At a cut both ends leave at once, unless each would go to the other. Turns would cost a second whenever the first end cannot move. An 82% loss often looks like a cut, so both ends may leave for that too.

## Figures

Real processes, 48 controllers of `junctions` on six hosts, on a debug build and five busy cores. Each is one run, before the wider windows.

| Fault | `f04df5c6` | First 8 s | Next 16 s | Longest gap | Falls |
|---|---|---|---|---|---|
| A link loses 82% | 18 Hz | 48.4 Hz | 49.7 Hz | 213 ms | 0 |
| It is cut | a stall of 4 s | 47.9 Hz | 49.9 Hz | 360 ms | 0 |
| A medium runs for 2 ms in 42 | 23 Hz | 46.9 Hz | 49.4 Hz | 181 ms | 0 |

A second run at 82% loss, on later code, left only after 2 s, and 3 lamps fell meanwhile. A link's fault must last a second, since one stall of that link holds its average up for over half of that.
With disks that stall, `status` said `slow_disk` in 41 of 60 answers and `healthy` in the rest. It had said that no disk lags in 34.

The slow medium's host left after 0.94 s. In the simulator, four cuts left gaps of 320 to 383 ms, with the order to resign after 220 to 290 ms.

The recorded stalls of 63 rented machines under the product's load, replayed with the real protocol, 640 controllers and narrow windows. Each row is 25 s after 10 s of settling:
`deployment KIND three-sites.toml --stalls FOLDER stalls-product.gz --seconds 25 --settle 10 --seed N`, with and without `--no-stewards`.

| | Hz | Falls | Age p99, ms | Departures in the 25 s |
|---|---|---|---|---|
| `junctions`, seed 1, no stewards | 45.4 | 9,363 | 644 | |
| with the first measure, and a margin of 1.5 ms | 46.6, against 46.3 on that build | 3,806, against 5,276 | 669 | 2 |
| with the kept measure | 48.6 | 13 | 442 | 3 |
| `junctions`, seed 2, no stewards | 44.7 | 9,640 | 697 | |
| with stewards | 48.7 | 2 | 441 | 3 |
| `stations`, seed 1, with stewards | 47.8 | 1,904 | 547 | 3 |

The measure was tuned on seed 1. Two runs without stewards on slightly different builds gave 45.4 and 46.3 Hz, so one run is good to about 1 Hz. With seed 1, nine hosts left in 36 s, each once.
A replayed machine does not get later when it takes guests, so real machines will gain less.

## On real machines

[The runs at three sites](stalls-at-three-sites.md) have the figures. These notes are from the first run of `junctions`, which had the wider windows too.

- Eight hosts that lost 27 to 56% left within 21 s of their start. The first 26 measured seconds ran at 47.5 Hz, with 15 falls a second. One host that lost 45% stayed, since its partner was strained too.
- The rest ran at about 43.6 Hz, with 1,700 falls a second. The mean stolen time rose from 12 to 17% meanwhile, so the next two points are not shown to be the cause.
- **A host that takes guests can saturate.** One went from 25% idle to none. Its own strain did not move it, but seven other hosts left their links to it. We suspect that those links took its delay for a queue and paused, and have not shown that. A steward knows nothing of its partner's spare processor time, and should.
- **A relieved host looks sound.** Homes came back from 33 s on, in about 45 single handovers, and two hosts left again within seconds. A stay of two minutes, unless the partner fares worse, is written and not yet in use.

`line` was no better than the release there. It has no long cycle for a late host to hold up, so a handover may cost it more than it saves. No real run has the stewards without the windows.

A link that lost 60% first moved no lead, since repeats kept its cells under 20 ms late, and three kinds of railway ran at 44 to 48 Hz in the simulator. A rule that 3 ms are enough on a link that loses 35% passes the simulator at 65%.

## Naming the cause

`status` and `why` list what is late from the same measure, which replaced a count of late refreshes. We did not make every late host a fault: on rented machines one in six is, all the time, at no cost once it has left.
So it is a fault only while streams are slow or lamps have just fallen. Disks were judged by their last eight commits, and streams by five seconds, so disks that stalled once in a hundred commits were mostly not named. A recorder now also reports its longest recent commit.

`switch --home` could bounce in two ways. The usual strain outlasts its cause by up to half a minute, so a host ignores it for ten minutes after a `switch`. A gross fault that still stands is a refusal.

## What went wrong

- The seven bytes of a bulletin made `a_queue_that_other_traffic_has_filled_does_not_feed_itself` fail with 47 Hz. The fault was old. A receipt goes on showing a queue's losses after the link has stopped pausing,
  so ten seconds later the link repeated its cells for a moment, which filled the queue again. The rate then fell to 18 to 43 Hz for one to three seconds in 10 of 12 seeds. Now only a loss after those ten seconds starts repeats, and none of the 12 dips.
- The simulator's paused controllers went on announcing their next triggers, so the first test of late controllers measured no strain at all.

## Unfinished

- **A cut between partners on overloaded machines can still stall for long.** The first handover comes in time, but needless elections then scatter the leads over both hosts. One cause is mended: a neighbour's move cannot be announced across the cut,
  so the steward took it for pinned. With four such tests on four crowded cores, two still did not end within 30 s. [A second](resting.md#a-cut-between-partners) is mended too, and the doubling waits remain.
- A host to which many links have faults should leave before its neighbours do.
- The probes still count a leader's neighbours, as a slower fallback and for homing. The media's view could replace that, which would take the pings out of the link cells.
