# New: one damaged file could replace a sound store by an empty one that counted as whole

Found by the control plane's simulator, in 5 of 40,000 seeds. It was not reproduced on real processes.

A host misses a change that gives it a recorder in another seat than its bundle has, follows it, and serves. Then a file of that plan is damaged, so the host falls back to its bundle and fetches the plan again.
The former seat's disk still has a whole store of the bundle's plan, so the host took itself for one that had lost nothing and had never run the new plan. It made that plan's store anew.

The zone's two other disks still had every tick, but the zone then had an old disk without knowing it.

The record keeps the latest succession that the host has run, and no longer an earlier one in its place. A host makes no store for that plan.

Test: `a_host_that_fetches_its_damaged_plan_again_keeps_its_store`, and the rule `NoSecondStore`.
