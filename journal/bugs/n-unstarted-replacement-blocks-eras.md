# New: after `replace` had missed one living host, no era opened until the new machine started

Found by model-run outside testing during the fixes. Recorders answer each other only while they know of the same replacements, and hosts that heard each other never passed such news on.
[The fix for old certificates](d11-strangers-and-old-keys.md) makes them do so, and the outside script has held since.

Test: `a_host_that_misses_a_replacement_is_told_once_it_answers_again`, in `crates/lockstep/tests/service/outposts.rs`.
