# A new plan's recorder wrote off a peer at once

The simulator found it, in seed 8 of `regions_keep_their_leads_and_their_values_through_changes_that_faults_cut_short`, once a change to the elections had moved that seed's timing. A zone stood for as long as one recorder was down, just after a change.

**Cause.** A founder serves before its first step, and counted its peers' silence from time zero. The simulator's clocks do not begin at zero, so two founders could write off the third within 20 ms. One of the two then died, and the third had to wait for it.
A real recorder's clock begins at its first step, so no release has shown this.

**Fix.** The count begins at the first step. That can only put a write-off off. A second model read the change, and found no fault.

**Test:** that one, unchanged.
