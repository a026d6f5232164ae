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
