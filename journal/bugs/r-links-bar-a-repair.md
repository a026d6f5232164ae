# Links that 0.5.0 had accepted barred every repair

Found by model-run outside testing. It was a regression from [K127's refusal](k127-links-flood-a-network.md).

- **How it showed.** After the upgrade, a host died, and `repair` failed for good: "host `a` has 10 Mbit/s, but its links need 15.5". It would have moved only a recorder.
- **Cause.** A repair plans anew, and so met every refusal of a new plan. Any refusal that a later release adds would do the same.
- **Fix.** A repair works the ages out, and refuses none of them. Gateways still check their maps against those ages.
- **Test.** `a_repair_refuses_no_age_limit_that_the_railway_runs_with_already`.
