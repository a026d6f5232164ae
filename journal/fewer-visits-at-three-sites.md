# Cheaper ticks and fewer datagrams, on real machines

## The questions

What do the flat engine, the cheaper trigger, fewer visits to peers and resting hosts gain together at three sites, and where does the time go then? That takes the target's own 63 one-core machines and a client.
And what holds a country back, once those are in? A quarter of it, on 100 machines, is the smallest that has its shape.
