# Cheaper ticks and fewer datagrams, on real machines

## The questions

What do the flat engine, the cheaper trigger, fewer visits to peers and resting hosts gain together at three sites, and where does the time go then? That takes the target's own 63 one-core machines and a client.
And what holds a country back, once those are in? A quarter of it, on 100 machines, is the smallest that has its shape.

A later question for the same 63 machines: after a stall, lamps stay at the limit for a second or two, since the planned age and a full reserve add up to 495 ms. Does a reserve of 4 or 2 rows drop fewer lamps than one of 8, and what rate does it cost?
