# `status` gave too short a length for an outage in which a host restarted

Found by model-run outside testing.

- **How it showed:** It had only the part before the restart. This was left over from K144.
- **Cause:** A survey has only the hosts' latest notes, so it never assumed that it knew of every lead.
- **Fix:** Sequence numbers say from when it has all of a host's notes. From then on it reasons as `events` does.
- **Test:** `a_survey_has_an_outages_length_through_a_restart_unless_it_may_lack_a_lead`.
- **Cost and limits:** If the lead began before the oldest note in memory, the stall still reads `at least` so long.
