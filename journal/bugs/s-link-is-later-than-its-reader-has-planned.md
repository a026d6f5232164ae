# A link was later than its reader's area had planned

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** With a killed gateway, a Green outlasted the age limit in three cases. The reader was the first to add the link: 544 ms against 500. The reader was the first to change after the upgrade from 0.5.0: 1,140 ms against 1,000. Or the output's area later put more hops before the link.
- **Cause.** The reader took the age from the last plan of the output's area, and took a missing figure for zero. No change looked at its readers.
- **Fix.** A plan for one area [plans the others too](../planned-ages-of-links.md), and is refused if it makes a link later than its reader has planned. A link whose age cannot be worked out is refused.
- **A wrong guess.** We had thought that such a refusal would leave no order in which both areas could change. It leaves one once the reader plans from the files.
- **Left.** An area keeps the ages of 0.5.0 until its first change, which has no test. A link may also become 60 ms later with no refusal, so `an_output_does_not_become_even_a_little_later_than_its_reader_has_planned` is expected to fail.
- **Tests.** The five in `crates/lockstep/tests/field/links/ages.rs`. `a_lamps_planned_age_counts_the_last_link_of_its_trunk_…` bundled the output's area first, which is now refused. It demands that refusal, and then makes its old check in the other order.
