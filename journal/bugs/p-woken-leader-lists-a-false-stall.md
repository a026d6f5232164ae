# A frozen leader that led again listed a stall that its standby had made up for

Found by model-run outside testing, as a regression of the fix of K143. The supervisor noted the standstill under the term that the instance had at its next look. A stall ends only at a lead of a later term, so the standby's lead in between did not end it.
A standstill that began before the instance's takeover now has the earlier term.

Test: `a_standstill_before_a_takeover_is_of_the_earlier_term`.
