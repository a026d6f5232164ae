# N: a `watch` that is still in an earlier plan's ticks at a `stop` never ends

Found by model-run outside testing during the fixes, and in 0.4.0 too. It is still open, and I had no time to try a fix.

A watch of a deployment connects to the hosts' endings only once it has reached the present plan's ticks. One that is read slowly misses the farewells, and the hosts do not wait
for it. It reports a stall until they are back, and then goes on with no gap. The fix would be to listen for farewells from the start.

`tests/service/away.rs` has a test that is expected to fail.
