# New: a test of a lamp on a device with one connection failed once, at a load of 280

Found by running the tests. Its output was not kept, and 48 more runs at a load of over 150, four at a time on one core, all passed.

With one of its processes paused for 100 to 450 ms about once a second, 12 of 32 runs failed. Each had a second takeover beside the test's `switch`, as when the leader's medium stood still. The lamp had rightly followed the
lead back, and the test took that for its never having left. We take that for the cause, and found no fault in the gateway.

`a_lamp_follows_the_lead_on_a_device_that_takes_one_connection` now counts the takeovers. It gives its one verdict on the first round in which the switch was the only one.
