# `prune` guards only its own zone's slowest stream

Found by model-run outside testing. 0.5.0 has it too. The guide was wrong, and what `export` does is open.

- **How it showed.** With one zone 15 s behind another, a prune far into the future deleted the other zone's outputs up to their end. An `export` of all streams then began there, exited 0, and had no value of the slow zone's stream, although none of those was pruned. An export of that stream alone has them.
- **Cause.** A stopped host knows only its own zones' ends, as `prune --help` says. The guide left the zone out, and now names it. An export begins at the first tick that no column has lost.
- We have tried no fix for the export. `an_export_has_the_streams_of_a_zone_that_another_zones_prune_has_not_touched` is expected to fail.
