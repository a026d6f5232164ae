# K93: `change` calls a sound history unfounded

Found by model-run outside testing of 0.5.0.

- **How it showed.** With one zone 60 ms further away, all five attempts said that a value was saved without its inputs.
- **Cause.** Zones tell their ends at different moments. A later group's replay ran across the ends of the groups behind it, and compared their streams too.
- **Fix.** A later group's replay compares only its own group's streams.
- **Test.** Only the outside script shows it, since it needs a delay between zones.
