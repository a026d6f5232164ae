# New: a short cycle through three centres has too little time

It was found by the test of [the fix for two centres](../country-on-real-machines.md#fifth-question).

A centre copied the short round trips that it has with one other centre. Where three centres' areas meet, a cycle can pass all three, and no centre copied it. `country` with 400 controllers and seed 1 kept a cycle of three hops and four delays.
That cycle holds 50 Hz only while a hop takes under 27 ms. The planner expects 17 ms, and leaves out the time for which a centre computes. No run has measured the loss.

## The fix

A centre's search for round trips now also passes two further centres. One of the three copies the stages on any such trip that has fewer delays than half the sum of what its three pairs need, which is seven by default.

**A wrong guess:** that the three meet at one place, so that each is the neighbour of both others. That search left the cycle as it was. The three lie in a row, and the cycle is made by a shadow: the first copies a stage of the second, and that copy reads the third directly.
So the third need only be a neighbour of the second.

The worst cycle of that railway now has two hops and five delays, as those of seeds 2 to 4 have. It has 1,144 shadows, where the first search gave 1,040. Trips through four centres are not searched for.

The test is `a_cycle_through_three_interlockings_has_two_delays_for_each_hop`.
