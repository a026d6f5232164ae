# A time in an outage

`a_time_in_an_outage_does_not_count_by_a_stream_that_has_stayed_down` failed once: the window began at tick 18, and the test expected 19.

It asked for the moment 1 ms after the last saved time that an `export` had given. Each recorder has its own time for a tick, as the manual says, and the next command may be answered by one that stored that tick a few milliseconds later.
That cause comes from reading the code, since the run's data was gone.

The test now asks for 250 ms after that time. That is still inside the outage of 2 s, and the stream that stays down still has the shorter rest by over a second, which is what misled the old code.
