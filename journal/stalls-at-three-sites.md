# The remedies for stalls, on real machines

## The question

The reserve, the leads that leave and the hosts' time-outs were all chosen on replayed stalls, which a design's own load does not change. What do they gain by themselves on real machines, before any tick is cheaper?
And does a site that returns still stop the others? One machine has no late datagrams, so the smallest cluster that answers is the target's own: 63 one-core machines and a client.
