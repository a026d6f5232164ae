# New: one replacement's start ended another host, whose own replacement had not started

Found by model-run outside testing during the fixes. Release 0.4.0 has it too.

`replace` had written a bundle for a host that ran on, and that bundle was never started. Later another host died and was replaced. When its new machine started, the sound host exited 2, and the zone
was left with one disk.

- **Cause.** A new bundle's directory had every machine that had been signed for, so that replacements which are written together find each other. Its host then told all others of those, as if they had started.
- **Fix.** They go into the bundle's `hints.json`. A host tries a hint when the machine that it knows does not answer, and learns of the replacement only from the one that answers there.
- **Cost.** One more attempt to connect at each failed greeting, for a host that has a hint.
- **Tests.** `a_replacement_that_starts_ends_no_machine_whose_own_has_not` and `replacements_that_were_written_together_find_each_other`, in `service/files/lagging.rs`.
