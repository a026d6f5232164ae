# A longer route with jitter is still taken for a queue

Found by model-run outside testing of the fix of K159. It is open, and has no test yet.

After a move to a route of 35 to 55 ms each way, streams ran at 29 Hz and lamps fell, where the same route from the start gave 44 Hz. By reading, jitter fails the trial of the full pace, which compares the least of three round trips
with the trial's very quickest. A fix to try is to compare the least round trips of the trial's first and last half second.
