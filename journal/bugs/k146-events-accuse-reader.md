# K146: `events` accused `reader` of another bundle's request

Found by model-run outside testing of 0.5.0.

- **How it showed.** A revoked desk's command at a read-only console was listed as "reader may not change the plan or its keys".
- **Cause.** The console reported the denial under its own bundle, which may not do that, and the host wrote that second denial down.
- **Fix.** Any console may report a denial with its caller's pass, and the host takes the name from the pass. So a bundle with `--serve` can no longer choose the name.
- **Test.** `a_read_only_consoles_denial_is_an_event_in_its_callers_name`.
