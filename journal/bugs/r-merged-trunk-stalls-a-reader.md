# A change of another area stalled the link that was ahead

Left by the fix for [K86](k86-links-stall-together.md), and found by reading.

- **How it showed.** Two links from two controllers led to one controller, whose two readers had drifted apart. A change of the outputs' area put both outputs on one controller. The reader that was ahead then stood for its whole lead.
- **Cause.** The two links became one trunk, whose inputs take each tick together. Only a change of the readers' area brings such inputs together, and nothing asked for one.
- **Fix.** The change asks the readers' area how far those inputs are, and is refused if they are over 3 s apart. It names the remedy, which is to change that area first with the same files.
- **Rejected.** The input that is ahead could go on a little slower until it is level. But valid links of one controller would then show different ticks for seven times the lead, which trades a stall for wrong pairs of values.
- **Left.** If the readers' area does not answer, the change goes on with a warning, since no area may hold up another's change. And inputs that drift again between the two changes are not checked, since a second change of their area would add no tie, and so be no remedy.
- **Test.** `links_join_one_trunk_only_once_their_readers_area_has_brought_their_inputs_together`, in `lockstep/tests/field/links/ties.rs`.
