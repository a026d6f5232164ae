# A replacement host repeated the trains that it had counted while cut off

Found by model-run outside testing.

- **Cause.** Any boot other than the mark's was taken to have begun after the mark. That is true of the drivers of one data directory, which own an input in turn. It is false for two machines.
- **Fix.** A boot's high 24 bits are a hash of its data directory's birth. Only a boot with the mark's hash counts from zero. Any other counts nothing until it is aligned, or marked by a break.
- **Options.** Never counting a new boot would lose the trains of a driver that is restarted during a stop. Ignoring it only while another source vouches would still repeat them on a controller with no standby.
- **A wrong guess.** The host first put that hash into the catalogue, which is copied with a run. A driver that began on a moved run so had the old hash, and model-run outside testing lost its successor's trains. Drivers now look at the directory themselves.
- **Cost.** What a replacement counts before it is heard is only covered by the break's one pulse. A clone of a whole disk has the same birth, and is not told apart.

Tests: `a_replacement_that_has_counted_beside_the_old_host_repeats_no_train`, and the model check's event `Replace`.
