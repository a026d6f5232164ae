# No host's stall may outlast a lamp

## The problem

[A lamp reaches its calm age plus the longest delay of any host that leads](where-the-age-goes.md). A strained host had a time-out of 468 ms, and a host that only got its datagrams late kept its leads for about 370.

## What was built

The time-out is capped at 128 ms unless both hosts are strained, and a leader's beats say how late its commits are.
In the simulator, 400 ms with no incoming datagram left a saved gap of 388 and 404 ms before, and 247 to 266 after.
