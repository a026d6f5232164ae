# K2: restarted hosts waited for one cut link

Model-run outside testing found it, and [the earlier account](n-one-cut-link-blocks-restarts.md) left it open. Only A and C are cut from each other, and A's host reboots. A must hear both peers, so it waited for the link.

**Cause.** A request had only the direct way.

**Fix.** A recorder that does not serve sends a request through the third recorder too, once a direct one has had no answer (`recorder/src/peers/detour.rs`).

The earlier account feared that every argument about a start would have to be made again. That is so only if B speaks for C. Here B's core never sees the message: A gets C's own sealed reply to its own nonce. The log already allows for messages that are late or
repeated, so it gains no rule, and its model check is unchanged. Both B and C check that they know the same machines for the zone as A does, so a replaced machine gets no further by the detour.

**Cost.** At first C took B's word that a request is A's, which [a tag has ended](r-detour-lets-a-thief-pose-as-a-peer.md). A long reply must reach B within 4 s. A host with an empty or moved disk still has to greet its peers directly.

**Second reader.** A model that had not written the change found no way for it to lose a tick, or to let a replaced machine in. It noted that a long examination over a link that is slow, beside one that is cut, can still stall.

**Tests.** `a_recorder_that_does_not_serve_hears_a_peer_across_a_cut_link` has the detour on real sockets. The two tests in `linked/cuts.rs` that were expected to fail [now model it](../replaced-tests/cut-link.md), and pass.
