# A host that 0.5.0 had moved lost its link at the upgrade

Found by model-run outside testing. It was a regression from [K123's fix](k123-abandoned-area-feeds-links.md).

- **How it showed.** A linked output's host had been replaced at a new address. With both areas upgraded, its link stayed down until the reader's area was changed.
- **Cause.** A plan of 0.5.0 takes its first word of an area only from an address that it has. The hosts that were still at such addresses had no end of a link, so their linkers did not listen.
- **Fix.** Every host of a linked area answers. To believe the new address itself would have let an abandoned area in again, since that may have replaced a host too.
- **Left.** An area whose hosts have all moved needs its neighbour changed before the upgrade, as the changelog says.
- **Test.** `a_host_with_no_end_of_a_link_listens_for_its_area_too`.
