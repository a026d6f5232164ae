# Hearing a large cluster within a second

## Problem

At 10,000 controllers on 24 hosts, `status` left most counts null. It asks 24 supervisors and 144
recorders at once, and gave them 400 ms. The guess was that the wait was too short for so many TLS
handshakes. That was one cause of four. At 640 with 1% loss, it could leave every count null too.

The figures are from 24 hosts on loopback addresses of one machine, with the controllers paused.

| Cause | How it was seen | Remedy |
|---|---|---|
| JSON. A recorder's status was 104 kB and a host's health 329 kB, so about 23 MB in all. | `curl` | Postcard in zstd: 3 kB and 14 kB. Paused streams compress better than moving ones. The JSON routes stay for other clients. |
| The libraries' default curve, for the certificate and for the key exchange, is P-384, which `ring` computes without assembly. It took over half of the command's CPU. | `perf` | P-256 and X25519. Older bundles keep their certificate, and its cost. |
| A lost first packet is repeated only after a second. With 1% loss each way, over half of the surveys of 16 hosts lose one, by arithmetic. | | A second connection is tried after 80 ms, and more ever less often. Only the connecting is doubled, never a request, so it is safe for `set` too. |
| One fixed limit cannot tell a dead server from a slow client. | Nulls came and went with the client's load. | The wait lasts until 200 ms after the last answer of anyone, and at least 400 ms. |

A longer limit alone would have made every `status` with a dead host slower than its promised second.

## A supervisor wrongly called silent

With 1% loss, one `status` in 40 still called a supervisor silent. Only the connecting was doubled, and TCP waits 200 ms or
more to repeat any later packet, so two losses on one connection outlast the 400 ms. That is our reading; we kept no trace of the call.

Now, once nobody has answered for 60 ms, each open request is made again on a new connection, and the first answer counts. A survey's
requests change nothing. Repeating on a fixed timer would have multiplied them in a large cluster, where the client is
the slow one. On 16 machines with that loss, none of 119 calls then missed a host or a count, and the slowest took 0.28 s.

## Watching 40,000 streams

A `watch` of everything at 10,000 controllers read old ticks at 23 million a second, but printed only 4.0 million lines in 4 s of
live ones, half of what was saved. Recorders sent every tick by itself, three times over, and a series costs the client about the same whatever
its length. Socket buffers hide a slow client for seconds, so waiting for back pressure does not help. The client now asks for a pause between frames that
grows with its streams, and printed 7.6 million in the same 4 s, its start included.

While such a watch reads a long history, it still reports streams as stalled that have only waited a second for their turn.

## Not built

Supervisors could answer for their recorders, which would save most connections. But nodes outlive a
paused supervisor, and `status` must say so. Hosts could also gather each other's answers in a tree, but
then a host's load would grow with the cluster, and a dead one would hide others.

## Finding moved hosts

Every command began by asking all hosts for replacements, waited 250 ms if any was dead, and asked all
again each second. So each `set` cost every host a handshake. Now `set` and `restart` ask the three
hosts of one zone's recorders, which are neighbours of all its hosts. Other commands go on shortly after
most hosts have answered, and a client that stays asks four hosts a second. `replace` still waits for all,
since it must not hand out a generation twice.

Passing the news on from host to host was built and removed (`32b6cbe`). A host knows only of its
neighbours, by design, and a replacement greets all of those itself.
