# A11: with one host paused, the page struck out sound values, and lost contact with the console

Found by model-run outside testing of 0.4.0, in Chromium, worst with two pages open.

A survey waits 400 ms for a silent host, and counted as fresh for 250 ms from its start. So it was stale when it ended, and each request in the queue
took one of its own. Four requests then took longer than a value stays live on the page.

Freshness is now judged from when a request arrived, as the manual says, so all who wait share one survey. `/v1/latest` needs a survey only to choose a
recorder, and does not wait for one that is under way. There is no cost.

`tests/cluster/readers.rs` shows it, by counting distinct answers, which needs no clock. `web/test/truth.test.js` takes the same steps in Chromium.

A reading also went to one recorder alone, so values were struck out from the moment that one fell silent until the next survey had ended. The next is now asked after 50 ms.
