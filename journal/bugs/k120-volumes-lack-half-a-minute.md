# K120: volumes lacked half a minute, where 15 s are promised

Model-run outside testing of 0.5.0 found it, with the script `salvage_from_volumes_lacks_over_15_seconds`. A salvage from the volumes of a run of 28 s had no tick at all.

**Cause.** A volume was sealed after 16 MiB of journal, or for the checker once a minute. No timer bounded it.

**Fix.** A serving recorder also seals once a value has been in no volume for 10, 12 or 14 s, by its seat.

**What failed.** On a busy machine all three then sealed at once, and journals grew to 54 MiB. So a later seat that has no idle time waits ten times as long for its turn. Model-run outside testing showed that volumes then came 30 s apart beside a dead first seat, so it waits only while both peers answer.

**Cost.** A small zone has three times as many volumes. On a machine that is too busy to make a volume in a few seconds, a salvage still lacks more.

**Test:** `a_volume_is_sealed_within_15_seconds_however_short_the_journal`.
