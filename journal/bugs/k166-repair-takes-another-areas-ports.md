# K166: `repair` took another area's ports

Found by model-run outside testing of 0.5.0.

- **How it showed.** The survivor's medium could not start, so a sound recorder was lost, and the service reported success.
- **Cause.** Ports were compared only among one area's hosts, and no host tried a port before the old plan had ended.
- **Fix.** A host binds each port that a plan adds when it stages that plan, and the change fails if it cannot. That also covers other programs, and two names for one machine, which no comparison of files would.
- **Test.** `a_repair_fails_on_a_spare_whose_disk_or_ports_it_cannot_use_and_takes_another`.
- **Cost.** Such a repair fails until the operator makes room. A port whose owner is down at that moment is still taken.
