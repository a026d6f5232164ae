# The deep search of linked zones failed

It is fixed. No release had it.

- **How it showed.** quorum's deep search of linked zones failed, and its message was not kept. With the seeds spread over threads, 29 of the first 10,000 storms of the kind `Images` ended as `Stuck`, and a like share of the next 10,000.
- **Cause.** Rule 28 had a recorder ignore any peer that knew of later starts of both other recorders. That was meant for a faulty peer. But every true peer says just that to a recorder that was put back, with its memory and clock,
  to before a power cut. The code's comment said that the other peer would then say so too, but that peer was ignored as well. The ignored answers also carried the later era and the quoted clock, which would have shown the rollback.
- **Harm.** One such recorder stalled the linked zones for good, or stayed out itself. Two of them went on serving an abandoned era beside a third that knew better, where the manual promises that they are found out within 0.6 s.
- **Fix.** That part of the rule is gone. Word of later starts of both is now an alarm like the other two: it is heeded three times, and then ignored for a minute. An ignored alarm used to prolong that minute, so a true one could be ignored for good. It no longer does.
- **What cannot be known.** A recorder that claims later starts in every answer looks like the one true recorder beside two that were put back. Believing a liar stalls the zone until the liar's checks end it. Disbelieving the truth makes saved ticks anew. So it is believed.
  A lie in polls alone, or in cells alone, is still survived.
- **Rejected.** To believe the claim only when both peers make it would mend the case of one recorder, and leave that of two.
  Our first fix made every later start an alarm. Hosts that oversleep can raise four true ones in a row, and the deep search found eight storms that then stalled.
- **Wrong guess.** The first suspect was the audit's refusal where only a date separates two histories. No failing seed had that cause, and the test's judge is unchanged.
- **Tests.** `recorders_that_are_put_back_believe_a_peer_that_knows_later_starts_of_both_others` fails without the fix, for one recorder and for two. The deep search is now `linked_zones_keep_their_promises_through_20_000_storms_of_each_kind`, and names every seed that fails.
