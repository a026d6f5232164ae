# A longer route with jitter was still taken for a queue

Found by model-run outside testing of the fix of K159.

**How it showed.** After a move to a route of 35 to 55 ms each way, streams ran at 29 Hz and lamps fell, where the same route from the start gave 44 Hz.

**Cause.** The trial of the full pace failed in three ways. By reading we had found only the first.

| Cause | Fix | Of 40 simulated routes, throttled with all fixes but this |
|---|---|---|
| Three slow round trips in a row passed for a growing queue. | They must grow by 20 ms more than they have fallen in one step of the trial. | 1 |
| Frames that had been overtaken counted as lost, as in a queue that overflows. | Loss is judged on the frames of the round trip before, which have had time to arrive. | 3 |
| Jitter has one end begin its trial before the other. The other's pauses then held the receipt of the timed frame, and passed for a queue. | The frame that is timed is the receipt's highest, whose wait the peer states. | 8 |

**Cost.** An overflow is noticed one round trip later. A second step of the route within the 2 s of a trial still fails it.

**Test.** `a_longer_route_with_jitter_is_not_taken_for_a_queue`.
