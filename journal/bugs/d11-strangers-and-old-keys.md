# D11: forged handshakes stalled streams, and a replaced host's certificate went on working

The first was known (K32), and model-run outside testing of 0.4.0 measured it: 2,000 datagrams a second took a stream to 0.3 Hz. That testing found the second.

## Forged handshakes

A medium did the key exchanges of Noise `KK` for each initiation before it could tell a forgery, on its only thread.

| Option | Why not |
|---|---|
| A budget of exchanges for each refresh | A flood would use it up, and no restarted peer would be heard again. |
| WireGuard's first tag, keyed by the receiver's public key | Every reader's bundle has those keys. |
| WireGuard's cookies | They need the source address, which relays lose. |
| **A tag under the two hosts' static secret** | |

A tag alone left recordings, of which an eavesdropper gets one a minute on each link. So the stamp moved from Noise's payload into the sealed *voucher*, where it can
be read first. An initiation with a new greatest stamp is always answered, and others share a budget of two a refresh. As before, only a clock that has gone back
and a flood of recordings together can delay a handshake. A response's voucher names its initiation, so an old one is no use either.

Cost: one more key exchange for each link and start, and 16 bytes a message. Media of this version and of 0.4.0 hear nothing of each other. A flood that fills
the link or the socket's buffer still loses datagrams.

The test counts allocations, which a key exchange makes and a tag does not, so it judges no time.

## Old certificates

A host's directory has only the hosts that it talks to, and dropped news of all others. For those, the routes that any host may call believed the caller's own
certificate. Now a host stores every signed replacement, `replace` tells all hosts, and one that learns of a replacement greets its neighbours with it. Telling all
hosts was not enough, since without `--now` it is the new machine that revokes the old, and it knows only its own neighbours.

An outside check found that a host which was cut off just then was never told, as a failed greeting was repeated only while its medium was silent. It now is until it is answered.

Cost: one more round of greetings on every host for each replacement.

Tests: `crates/host/node/tests/medium/trust.rs`, and `crates/lockstep/tests/service/outposts.rs`.
