# New: a new lock saw a false edge at a `change`

A lead of model-run outside testing, which a test of the mapping then showed. With `a` long true, a new `y = a -> a and not pre a or pre y` locked at K.

`pre y` is new, so the `->` took its left side, and hid the known `pre a`. The right side would need a value for `pre y`, which no text gives. So `change` now asks if such a
left side reads a variable of which the right side remembers a truth value. A constant on the left, or a filter of numbers, still starts as at tick 0.

Test: `a_new_lock_that_would_see_a_false_edge_at_its_first_tick_is_asked_about`, in `crates/plan/carry/tests/carry/pasts.rs`.
