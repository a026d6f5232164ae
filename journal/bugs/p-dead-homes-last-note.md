# A dead home's last note delayed its return

Model-run outside testing found it. A home died while it asked for its lead. Once it was back, it got the lead after 115 s instead of 34.

**Cause.** The recorders keep a dead instance's last note. The standby resigned to that, and counted each resignation as a return that had not lasted.

**Fix.** A return counts only when the standby comes to stand by. Resignations that nobody takes up have a wait of their own, which ends when the note changes.

**Not chosen.** A short fixed wait after a vain resignation. The standby would then be resigning most of the time, and a home that has only just booted would be elected before its drivers have joined.

**Test:** `a_home_that_died_while_it_asked_for_its_lead_gets_it_half_a_minute_after_it_is_back`, in the simulator.
