# K4: an audit never ended on slow links

Model-run outside testing found it, with the script `audit_never_ends_on_slow_link`, and [D7](d7-slow-links.md) had mended only a part. After two power cuts, hosts on links of 5 Mbit/s sent 100 to 150 MiB, and did not start in 75 s.

**A wrong guess.** We took it for a matter of load, and the script held in all 15 of our power cuts beside busy loops. But each had sent only 1 to 5 MiB: the audit had never had to replay. With 6 s before the second power cut instead of 1.5, it always did.

**Cause.** A replay needs each controller's program, here about 2 MB.

- The opener repeats a question five times a second. Repeats were held back only once the head of the reply had come, and a recorder makes the whole reply first. Each copy was then sent in full.
- The opener's patience begins at 0.7 s, and a reply that was still arriving was no progress. It began another era, and threw away all that it had fetched. Above 11 s for one reply, it could never end.

The media's pacing has no part in it.

**Fix.** One examination is open to each recorder at a time. While its reply keeps arriving, the opener waits, and canvasses that recorder so that it does not become an opener itself. Only time-outs have changed, and no rule of the audit. A second model read the change, and found no fault.

| With the longer wait | Until the streams moved | Sent |
|---|---|---|
| before, 3 times | 34 to 66 s | 48 to 88 MiB |
| after, 4 times | 28 to 29 s | 34 to 36 MiB |

What is left is mostly the programs, once each. A peer that trickles its reply holds the opener for as long as it does so.

**Tests:** `an_era_opens_although_evidence_takes_longer_to_arrive_than_anybody_waits` in `quorum`, and `an_examination_is_not_repeated_while_it_is_open_and_holds_up_no_short_question` in `recorder`.
