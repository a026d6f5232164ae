# Three sites on real machines

## The question

The planner was rewritten against a simulator of one-core machines, and the gate was timed on one machine with 32 cores. Neither can show what 63 real one-core machines do:
the cost of a datagram there, how long the scheduler keeps a medium waiting behind 20 controllers, and how long a rented machine stands still. So:

1. What rate, ages and falls do `line`, `junctions` and `stations` have under default settings, and how far are `plan` and the simulator from them?
2. How long is the gap when a host dies or a site is cut off, and how many lamps fall?
3. Do clients that export, verify and back up drop a lamp?

The smallest cluster that answers is the target's own: 63 one-core machines and a client.
