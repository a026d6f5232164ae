# New: a refused scan renewed an old reading

After a refused line, `lockstep field` dated its kept readings from that line. A program that had been silent for 2 s, and then sent a bad line and `{}`, so had its old "clear" latched as fresh.

Kept readings now keep the time of the last scan that left none in doubt.

The library had the same fault with no guard at all: after `write` had refused a scan, the next empty one renewed every reading. So the rule has moved from the line protocol into the driver.

Test: `a_refused_scan_after_a_silence_renews_no_reading`, in `lockstep/tests/field/lines.rs`, for both.
