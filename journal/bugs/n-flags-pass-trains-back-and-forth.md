# New: two links' flags can pass trains back and forth

Found by `scripts/check-areas`, on an earlier form of the generated line. It errs on the safe side. [Such a loop is now refused](k22-flags-pass-trains-round.md).

- **How it shows.** After a cut had healed, both signals at a boundary flickered until the run ended.
- **Cause.** A train that is latched late has a false flag. Each side's model put its linked output to the safe value while that flag was false, which the other side counted as a train. Whenever that train was late too, it came back.
  Every stream equalled the reference.
- **Why 0.5.0 did not refuse it.** A sound model has the same wires: the generated line lets a flag decide its linked outputs too, but the flag's own link never has the safe value. Only a proof about values tells the two apart.
- **Remedy.** The guide says which flag to use.
