# New: a `set` that timed out and was latched later was not in `events`

Found by model-run outside testing during the fixes. The client writes the event, and did so only once the value was confirmed.

It now also writes "set x to 7, not confirmed so far" when it gives up, or once it has waited for 2 s, since an operator is likelier to press Ctrl-C than to wait for 30.
If the feeder's host does not take the event, the first zone's recorders' hosts are tried. A `set` that is killed in its first 2 s still leaves none; `export --inputs` has the value.
Writing before each send would have put a supervisor's answer in the way of every value.

Cost: a `set` whose host is silent ends some seconds later.

Test: `a_set_that_is_not_confirmed_is_listed_whether_its_caller_gives_up_or_is_killed`, in `tests/cluster/events.rs`.

[A later design](../commands-now-or-never.md) replaced this fix, and [its tests](../replaced-tests/commands.md).
