# New: a short cycle through three centres has too little time

This bug is open, and has rank 3. It was found by the test of [the fix for two centres](../country-on-real-machines.md#fifth-question).

A centre copies the short round trips that it has with one other centre. Where three centres' areas meet, a cycle can pass all three, and no centre copies it. `country` with 400 controllers and seed 1 keeps a cycle of three hops and four delays.
That cycle holds 50 Hz only while a hop takes under 27 ms. The planner expects 17 ms, and leaves out the time for which a centre computes. No run has measured the loss.

A fix would let a centre's search for round trips pass through several centres. The test is `a_cycle_through_three_interlockings_has_two_delays_for_each_hop`.
