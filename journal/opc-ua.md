# The OPC UA server

## The problem

No SCADA system could connect. A server has to keep the promises of the HTTP API: every tick, no old value shown as live, and a command that is carried out now or never, with its operator's rights.
`async-opcua` 0.19 has the protocol. Reading its source, and then the tests, showed where it breaks those promises by default.

## Where it lives

| Option | Result |
|---|---|
| A command of `lockstep` | Every node would link it. |
| A second program of that package | One `cargo install` gives both. But every build of `lockstep` waits for 330,000 generated lines, and the release profile aborts at a panic. |
| A workspace of its own | CI would build the client's crates twice. |
| A gateway over the HTTP API | It shares no crate, but needs a console beside it, and parses each tick as JSON. |
| **A package of its own, with the profile `opcua`** | Chosen. Cargo cannot set `panic` for one package. The library catches a connection's panic, which only works with unwinding, so a build that aborts refuses to start. |

## What the library does, and what we do about it

| The library | The harm | The remedy |
|---|---|---|
| shows nobody a connection, and a request's task outlives it | A command is latched up to 30 s after its client has gone. A revoked operator's subscription never ends. | `door.rs` carries the bytes, and reads the secure channel's number from the first answer. We also thought of watching the library's tracing spans close, which rests on more of its insides. |
| takes the greater of its time-out, 300 s, and the request's | A write with a hint of 0.3 s was still tried after 30 s. | Its own is 0. |
| counts the hint from when it reads the request | After a pause of the server, an abandoned write is carried out. | A beat notices the pause, and commands are refused around it. |
| starts a task for each request | With several threads, `true` and then `false` may be latched the other way round. | One thread, and a queue for each connection and controller. |
| reports no change of the status alone, unless the item has a filter | A reading of `true` that becomes the substitute `true` stays `Good`. | An empty bad value goes first. Giving substitutes a bad quality and no value would need no trick, but would hide the value that the model uses. |
| answers a read of a variable without a value with `Good` | A stalled signal read as `Good`. | It holds an empty value. |
| samples by source time, and shifts that time | At asyncua's usual 50 ms, an occupation of one tick is lost. | Each item's interval is revised to none. Source times never go back. |
| encrypts the password with RSA inside the encrypted channel | asyncua puts it in one block, which holds 178 bytes, so no named operator could log in. | The channel alone hides it. |
| stores each client's certificate before any login | Strangers could fill the disk. | They are deleted each minute. |

Enums are strings, and not OPC UA enumerations. Those go by number, and a client that has read the names before a change that renumbers them would show the wrong aspect.

A pulse is a variable and not a method, since every SCADA system can write.

## What the second reading found

- The library's own port on loopback could be reached round the door, and no revocation ended such a subscription. A login there now ends its connection.
- A value stayed `Good` until its stream had stalled for the limit, and so up to twice that age. All values are now looked at every 50 ms.
- Inputs had no age, so a backlog after a cut was `Good`. The feed now gives the time since their saving.

## Figures

`scripts/bench-opcua`, with the profile `opcua`, on the 3,487 signals of `junctions` for 640 controllers and their generated trains. The run, on two controllers, the server and asyncua shared **three cores** of a busy machine. Each row is one run of 10 s.
The railway made only 38 to 46 Hz there, so the delays are upper bounds. Each includes a publishing interval of 20 ms.

| Served | Clients | Changes a second | Delay p50, p99, ms | Server's cores | MB |
|---|---|---|---|---|---|
| all | one, on one signal | 0 | | 0.61 | 328 |
| all | one, on all | 29,000 | 1,160, 1,959 | 0.68 | 351 |
| all | 100, on up to 20 each | 12,000 | 176, 929 | 0.72 | 359 |
| 1,280 tracks and aspects | one, on all | 44 | 44, 177 | 0.23 | 138 |
| the same | 200, on up to 10 each | 69 | 49, 168 | 0.29 | 162 |
| the same | 1,000, on up to 3 each | 148 | 59, 356 | 0.44 | 339 |

The two long delays came with one Python process decoding all changes while the three cores were full, and a third of the values were rightly uncertain in the first. We have not timed those loads with a quicker client or on a free machine.

Serving 29,000 changes a second costs 0.07 cores. The rest is reading 175,000 ticks a second: by `perf`, 46% of it is comparing the recorders' answers, 27% filling the feed, and 26% is the server's thread, most of that in the feed's gathering.
So a country, with about eight times the signals, needs several servers that each name a part. Reading only what some client monitors would spare that, but a plain read would then wait for the recorders.

We guessed that the generated crates would be the cost in builds. At level 0, all 65 new crates take 89 s of compiler time in a clean build, of which the two generated ones take 27. The profile `opcua` builds the client's crates again, in 21 minutes of compiler time.

### At 640 controllers

The library looks at every session at a fixed period, and publishes if the client's interval has passed. With a period of 10 ms, jitter often made an interval of 20 ms into 30.
`scripts/bench-console opcua` has 20 clients of up to 10 signals, at that interval, which get about 1,600 changes a second. The server and the clients shared four cores of an idle machine. Each row is one run of `d6a0d2d5`.

| Period, ms | Delay p50, p99, most, ms | Server's cores |
|---|---|---|
| 10 | 31, 56, 105 | 1.38 |
| **5** | 30, **50**, 82 | 1.50 |
| 2 | 29, 46, 80 | 1.35 |

We took 5, which has no margin. Each look visits every session, so 2 ms might fill the server's one thread with 1,000 clients. That is argued from the 0.2 cores that those added above, and not measured.
The rest of the delay is the feed's 30 to 40 ms and the client's own interval. Serving these 3,500 signals took twice the CPU of the runs above, which had fewer recorders and a slower railway.

## Under faults

One run had three hosts with standbys, 50 signals with random inputs, a client by HTTP and one by OPC UA. In turn, a host was killed, paused and emptied; two and then all three were killed; the console was killed; both servers were paused for 5 s; and the plan was changed.
Against `export`, the HTTP client had all 154,646 values once and in order, and the OPC UA client all 630 changes of its 34 signals.

## Not built

`HistoryRead`, and alarms as conditions. The library also keeps a small entry for each item of a deleted subscription, so a server's memory grows with each reconnection, which we have read in its source and not measured.

## Chaos

`lockstep chaos` left the program at the same time, which took about 410 kB of its functions from every node. It reads and plans a model with the command line's own code, so it is a second program of that package, and one `cargo install` gives both.
In `lockstep-bench` it would have needed a copy of that code, and would not have been installed.
