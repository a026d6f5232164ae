# Serving a control centre

## The problem

A signaller's panel is mostly track occupancy, but inputs could not be watched, and polling saw 5 of 10 brief occupations. Each client of `/v1/values` had a
watch of its own, with three threads and six connections for each zone. At 300 clients the median one got nothing, and at 1,000 the console and the recorders stayed at
full load long after all had hung up. Jammed points raised the model's own alarm while `status` said healthy.

## One read for all clients

| Option | Verdict |
|---|---|
| One watch of every signal, while any client is there | Argued only. One client of one lamp would make a country's recorders send 60,000 signals at 50 Hz. |
| A watch for each zone | Argued only. Each watch has three threads, and opens the whole plan again at a change. A country has over 100 zones. |
| A watch that takes signals in and gives them up | Argued only. Lanes, bookmarks and successors all assume a fixed set, and they hold the safety checks. |
| **Unchanged watches that fill a slot for each wanted signal.** A new reader takes over those that are at most twice its size. | Chosen. A few readers serve any crowd, a slot moves only a few times, and the old reader runs on for a second so that nothing is late. |

A client that is behind its slot gets a watch of its own until the slot has its next tick. After a restart, 2,000 clients would all be such, and each single-stream id
made its watch read up to an hour again. So a slot begins 100 ticks before the first tick that is asked of it, and an id whose pedigree equals the slot's needs no second reading.

## One id for many signals

Signals are at different ticks, so the id is a vector. Sending tick by tick across all signals would make it one number, but one dead zone would then stop all others.
State in the server would not outlive a restart. So the id has a byte for each signal before zstd, and no names, since the request has those.

Its checksum is a sum with a share for each signal. That lets a client resume while a zone is out: the shares that have not been found again are carried in each later id.
Inputs have no pedigree, so only their last value is checked.

An id for each message costs the square of the signals. Over 16 signals, only each batch has one.

## Figures

These are debug builds on three cores of a busy machine, which the railway, the console and the clients shared. `monitor`'s example `value_clients` checks every tick, and
times each value from the moment at which a recorder stored it. Each row is one run.

| Load | Slowest client, Hz | Delay p50, p99, ms | Console, cores |
|---|---|---|---|
| 1,000 clients of one signal each, 18 controllers | 49.9 | 14, 38 | 1.05 |
| 2,000, twice | 50.0; 49.9 | 29, 164; 21, 69 | 1.67; 1.34 |
| One client of all their 107 signals, four runs | 49.8 | 7 to 12, 14 to 33 | 0.12 to 0.16 |
| One client of 3,840 signals, all in one zone | 50.1 | 63, 226 | 1.06 |
| The same, with that zone's recorders on one core | **42.4** | 2,535, 3,059 | 0.49 |

With 2,000 clients the railway kept 50.00 Hz, and its p99 age went from 110 to 112 ms. A second after the hang-up the console took 0.01 cores. When 2,000 clients resumed at a restarted console,
the last had its first value after 0.8 s, and none lacked or repeated a tick.

The limit for a crowd is one write for each value: 57% of the console's time is the kernel's. The last row is the recorders' ration of 2 MB/s for each core, and a signal
takes about 1.2 kB/s (counted from the format). Sending times as differences, and bounding the unsent bytes so that late frames merge, would raise that.

## Alarms

| Where the start comes from | Verdict |
|---|---|
| `status` reads each alarm backwards | Argued only. A month is 130 million ticks, for each call and each standing alarm. `events` would read all history. |
| Bisecting by the recorders' sums | Argued only. It needs no state, but each probe opens a volume, and `events` still needs every edge. |
| The checker | Argued only. It is 2 to 5 s behind at idle priority, and one cut site blinds it. |
| **The hosts of the zone's recorders follow their own recorder, and note each turn** | Chosen. The logbook already keeps, copies and merges such notes, and `status` needs no further request. |

The price is that an alarm rests on one recorder's word, and that a host which returns must read back to the turn that it missed. It does so by doubling, for a day at most.

## Wrong guesses

- 2,000 clients that connected at once got 429. They waited together for the recorders in the places for short reads, of which there are 1,024. They now wait in those for streams.
- The country's map took 500 ms, and I blamed the serialiser and cached the bytes. It still took 443 ms. The console was pacing its replies at 2 MB/s for each core, as a host must,
  even on loopback. The same limit would have kept one client from the signals of 640 controllers, which are about 17 MB/s. A small trial could not show that.
- With 5,000 controllers a lamp was as large as its tile, and hid a stall. Leaving lamps and labels out took the page from 16,865 elements to 6,884, and from 1,790-2,220 ms to 1,130-1,310.
  Without the pacing it took 900-1,130, and with the tiles laid out once 640-850. Those are five loads each, of a real country's map with a made-up healthy frame.

## At 640 controllers

`b883124a` ran on an idle machine of 32 cores, with two for the console and two for its clients. Each load lasted 15 s, once. The railway's values all equalled the reference.

| Load | Slowest client, Hz | Delay p50 and p99, ms | The console's cores | The railway: Hz, age p99 |
|---|---|---|---|---|
| None, three times | | | | 49.6 to 49.7, 134 to 149 |
| One client of all 3,493 signals | 49.7 | 15, **29** | 1.10 | 49.8, 143 |
| 2,000 clients, each of a signal of its own | 49.8 | 24, **1,605** | 1.99 | 49.8, 143 |

One client of everything meets the 50 ms. The crowd misses it, with both cores full and 8 stalls. We did not part its first second, in which all connect at once, from the rest. The console was idle within a second of each hang-up.

## Why the crowd was seconds late

We first blamed the 100,000 writes a second, and meant to encode once and share. But each client has a signal of its own, so there is nothing to share, and one that is behind already gets all its values in one write.
A median of 24 ms beside a p99 of 1,605 pointed at the readers. Each has two threads, which met at a queue of two batches. Recorders send a frame every few milliseconds, and on two full cores each thread waited for its turn after every second one.
Frames then piled up in the sockets. Clients were also woken while their slot was still locked.

`scripts/bench-console 2000` ran once for each row, for 15 s on the idle machine, with the switches of `d6a0d2d5`. The railway made 49.5 to 49.9 Hz, and every value was right.

| Queue | Clients are woken | Also | Delay p50, p99, most, ms | Stalls |
|---|---|---|---|---|
| 2 | under the lock | the machine itself was held up | 578, 4,750, 5,716 | 226 |
| 2 | after it | | 40, 1,368, 1,481 | 0 |
| 64 | under the lock | | 30, 65, 87 | 0 |
| **64** | **after it** | | **27, 50, 81** | 0 |
| 64 | after it | one thread writes | 39, 3,631, 4,581 | 0 |
| 64 | after it | woken clients go before all other tasks | 23, 875, 2,194; 396 clients got nothing | 0 |

Only the feed's readers have the long queue. A batch of history has megabytes, and other watches may wait for a slow client.

Three more runs of each load on `69fdc58b` show that the 50 ms was a good run. Each has a seed of its own, so the ages differ with the plan.

| Load | Delay p50, ms | p99 | The console's cores | The railway's age p99, and `plan`'s |
|---|---|---|---|---|
| None | | | | 132 of 156, 152 of 172, 144 of 165 |
| One client of all signals | 15, 16, 16 | 34, 43, 42 | 1.2 | 130 of 166, 141 of 171, 128 of 175 |
| 2,000 clients | 30, 30, 32 | **60, 60, 1,161** | 2.0 | 160 of 170, 145 of 169, 139 of 170 |

The railway made 49.7 to 49.9 Hz in all nine. The bad run counted 8% more values than its time holds, so it was still working off a backlog from its first five seconds.

### The limit, and what stands in the way

Two cores give each of 100,000 values a second 20 us. `perf` took these shares in a debug build, with 1,000 clients of 1,000 signals on one full core, which is the same load for each core.

| Work | Share | us a value |
|---|---|---|
| The kernel's write. On loopback that includes the client's TCP, and waking the client. | 35% | 7 |
| Reading three recorders and comparing them | 22% | 4.3 |
| Filling the slot, and waking its client's task | 13% | 2.6 |
| That task: the subscription, the text, the id, and hyper | 29% | 5.8 |

So the writes alone need 0.7 cores, and the console takes three times that. The measuring clients took half of their two cores, and are not the bottleneck.
No function of ours reaches 4%. With no core to spare, a value waits for a round of all clients, which is about 20 ms, and a backlog goes only slowly.
The next steps would be a third core, readers that outrank the writers, and one path for a client that is level with its slot.

## The tests under load

The tests of the feed, the alarms, `events --follow`, OPC UA and the page ran in loops, about eight at once on three cores. [Three kinds of failure were mended](replaced-tests/control-centre.md). These are the rounds after that.

| Tests | Rounds | Failed |
|---|---|---|
| The feed, alarms and `events --follow` | 32 | one, since `change` got no answer from a host |
| OPC UA | 26 | one, since a login took over 50 s |
| The page's three on looking back | 22, and 6 before | one, since an alarm's past never showed its turn |

The first two fell in one minute, in which every loop stood for about 50 s after a large delete on the same disk. We infer a stall of that disk, and did not measure it.
The third did not recur in 114 further runs that logged the reply, with 6 and 12 browsers at once. The page reads a past once, and does not ask again after a 503, which would explain it.
`22ff0be2` has the test ask again. It was never run, and was not taken, since a retry could hide a real fault.
