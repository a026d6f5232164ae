# A10: the console said "the run has stopped" while the railway ran

Found by model-run outside testing of 0.4.0. After a `stop` that reached one host, one flag was set, and only that host's return cleared it.
The console now goes by [the same rule as `watch`](a1-watch-skips-ticks.md#one-hosts-farewell-was-the-runs-for-good), and no other host may answer either.

If two hosts of the first zone were already dead at a `stop`, it now says that hosts are silent. `tests/cluster/endings.rs` shows it.

A page that had seen the run stop and then lost its console kept saying "the run has stopped", even once the run was back. It now says that this was when it last
saw the run, and that it has no contact. The page's test of a stop had asked for the old words, and asks for exactly these. `web/test/truth.test.js` has both faults in Chromium.
