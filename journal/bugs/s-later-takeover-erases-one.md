# A later takeover erased one that `events` had listed

Found by model-run outside testing, and in one of our own recorded runs.

- **How it showed:** A home got its lead back as its zone started again. After two `switch`es within 5 s, `events` no longer had that takeover, and exited 0.
- **Cause:** A host notes most takeovers twice, as a lead and as a takeover. The reader dropped a lead if its instance had any takeover within 5 s.
- **Fix:** It drops a lead only for a takeover whose term is after the other instance's last, and no later than that lead's.
- **Test:** `such_a_takeover_is_listed_although_its_instance_takes_over_just_before_or_after`.

## A later crash did so too

Model-run outside testing then found that such a lead vanished if the old leader's host crashed later. The reader wanted that host to have lived until the new lead, and a crashed life ends with its last note.
That host's note that its instance has stood down now counts too. The test is `such_a_takeover_stays_listed_if_the_old_leaders_host_crashes_later`.
