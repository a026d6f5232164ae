# New: `switch --home` exited 0 while a home's host was dead

Found by CI on a machine with a load of over 300, in `switch_home_names_a_home_that_is_down_and_otherwise_gives_every_controller_back`. The standby had not yet taken over, so
its word was that the home leads, and `switch` saw nothing to do. Our first guess was a race in the test, which waits for another controller's stream. But the answer
was false all the same. An instance that does not answer now never counts as being in place.

Test: `switch_home_does_not_take_a_silent_home_for_the_leader`, in `crates/lockstep/tests/service/interruptions.rs`.
