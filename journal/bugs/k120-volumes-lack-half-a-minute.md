# K120: volumes lack half a minute, where 15 s are promised

This bug is open. Model-run outside testing of 0.5.0 found it, with the script `salvage_from_volumes_lacks_over_15_seconds`. A salvage from the volumes of a run of 28 s had no tick at all.

**Cause.** A volume is sealed after 16 MiB of journal, or for the checker once a minute. No timer bounds it.

**What to do.** Seal after 10 s too, with the seats taking turns. A small zone then has three times as many volumes, so the estimate of a day's growth needs checking, and so does every test that runs for over 10 s.

**Test, expected to fail:** `a_volume_is_sealed_within_15_seconds_however_short_the_journal`.
