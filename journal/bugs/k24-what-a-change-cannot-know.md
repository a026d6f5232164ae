# K24 to K26: what a change cannot know

All three were known when [carried state](../replaced-tests/carry.md) and [properties](../properties.md) were built. None passes in silence. Each has a test in `crates/plan/carry/tests/carry` that is expected to fail.

## K24, open: a draft suggests the wrong source for a moved lock

That is so for some lock in 21% of random moves of locks. No rule can get all of them right, since one pair of texts has two meanings:

```lustre
x = Latch(a, rel); y = Latch(b, rel);   -- before
x = Latch(b, rel); y = Latch(a, rel);   -- after
```

If the two outputs have traded names, each lock must follow its input. If two sensors were wired crosswise and that is being mended, each lock must stay with its output. The texts, the state and all saved history are the same in both cases.
So the draft only suggests, and no change is made until its rows are confirmed. Where no stream shows another route afterwards, no row is needed, which `reordered_locks_need_a_file_exactly_if_a_stream_then_shows_another_route` checks.

## K25, partly fixed: the checks look only a few ticks ahead

The check of carried state looked ten ticks ahead, which is a fifth of a second. Two routes that were both set, and whose signals cleared by timers of a few seconds, passed it.

The first check, for which no stream waits, now goes on for a minute, or until the state rests. Inputs seldom stand still for a minute, so that alone would refuse sound changes of any model with a property such as "no train stays for over 30 s".
It therefore ends where the inputs break an assumption, and passes over a property which the same inputs break from the initial state. What is left is a breach that the carried state has caused.
It costs up to 3,000 ticks of the reference on each of the two machines, which is about 1.5 s for 640 controllers by [the earlier figure](../properties.md#what-change-refuses). The test is `a_breach_that_timers_put_off_for_most_of_a_minute_is_found`.

The check at K stays at ten ticks, since the streams wait for it, and those 1.5 s would drop every lamp. The search for safe values stays at six, since it tries all inputs, and so grows exponentially with its ticks.
No bound would do for every model, as a timer can be one tick longer. For all ticks and inputs it takes a prover, which gets its file. The checker raises an alarm for a breach that does happen.

## K26, open: an edited property with a memory of all its past is never evaluated

`two_histories_that_an_edited_property_tells_apart_leave_the_same_state_and_no_verdict` shows that no state at the change can decide it: two runs end in the same bytes, and the edited property holds after only one of them.
Only a replay from tick 0 could, and `--keep` drops those ticks, while earlier models may lack the variables that the property reads. A guess could raise a false alarm, or hide a true one. So the change is refused unless a row names the property.
