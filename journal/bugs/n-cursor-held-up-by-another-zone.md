# New: a resumed `watch --cursor` stood still 5 s in every 6 while a zone was down

Found by model-run outside testing. 0.4.0 has it too. Sound streams came in bursts, and a stall was told 5 s late.

Until a stream has been compared, the watch asks for its count twice a second. It did so between two polls, and a zone that is down takes 5 s to fail. It now asks on another thread.

Test: `a_cursor_in_a_zone_that_is_down_holds_up_no_poll`, in `lockstep/tests/service/watch.rs`.
