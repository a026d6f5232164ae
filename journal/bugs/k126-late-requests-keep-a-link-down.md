# K126: late copies of a dead linker's requests kept its link down

Found by model-run outside testing of 0.5.0. The link stayed down for 8 s, until the last copy had come, although all new datagrams were prompt.

## Cause

The output's linker kept the echoes of one clock for each host, and each request with another clock cleared them. With no echo from before a value's birth, it could date no value.

## Fix

It keeps echoes and wants for each clock, up to eight, and answers each. Ignoring a clock that has been followed by another would be shorter, but a late copy may be the first that is heard of the dead linker.

## Test

`late_copies_of_a_dead_linkers_requests_do_not_keep_its_link_down`
