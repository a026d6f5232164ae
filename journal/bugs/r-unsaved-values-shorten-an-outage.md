# Regression: an outage of two recorders was listed 1.1 s short, or not at all

Found by model-run outside testing.

- **How it showed:** With standbys, two recorders were paused for 2.05 s, and `events` had no stall. If the third host then restarted, an outage of 10 s was in no line.
- **Cause:** [The saved times](../outages-from-saved-times.md) overruled the notes. But a value's time is when the first recorder stored it, and a leader with a standby writes up to 60 ticks to a lone recorder. We had measured that only without standbys, where it is 14.
- **Fix:** The times no longer overrule a noted wait for the recorders. They only give its end, and a start that is earlier than the noted one.
- **Rejected:** To date a value by the second recorder. The first would have to ask its peers about every value, and `export --times` would change its meaning.
- **Test:** `a_wait_for_the_recorders_begins_as_noted_since_one_recorder_goes_on_dating_values`.
