# K86: all links of a controller stalled together

Found by model-run outside testing of 0.5.0.

- **How it showed.** A stream that read only a sound link stood still while another link's reader waited for a dead host. `plan --down` listed it as unaffected.
- **Cause.** The linker is one driver, so all its inputs were latched as one scan. `plan --down` knew only wires.
- **Fix.** Each trunk is a scan of its own. The plan gives each link its trunk, and the link's values then name it, since [the output may have moved](k80-trunks-by-an-old-plan.md). `plan --down` follows [all ties](../what-shares-a-tick.md).
- **Found on the way.** A standby named itself as another producer than its home, so a trunk could come apart for a moment at a takeover. Both now name the controller.
- **Cost.** Two bytes for each link in a scan. `plan --down` takes each controller to have one driver, so with several it lists streams that would run on.
- **Left.** Another area's change can merge two trunks whose readers have drifted apart. [That is now refused](r-merged-trunk-stalls-a-reader.md).
- **Tests.** The first two in `lockstep/tests/field/links/ties.rs`.
