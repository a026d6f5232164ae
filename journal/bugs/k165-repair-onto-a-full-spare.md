# K165: `repair` said "repaired" although the spare had taken nothing

Found by model-run outside testing of 0.5.0.

- **How it showed.** The spare's disk was full. The zone kept two recorders, the dead host gave its own up when it came back, and the next death stalled the railway.
- **Cause.** A change may go on without any one recorder's host, also the one that it is made for. The service took a decided change for a repair.
- **Fix.** A plan can name hosts that it requires, and a repair names its spares. A spare that has failed is chosen last. The service says "repaired" only once a survey shows the spares' nodes and their zones' recorders at work, and raises an alarm after 10 s.
- **Test.** `a_repair_fails_on_a_spare_whose_disk_or_ports_it_cannot_use_and_takes_another` and `a_spare_that_has_made_a_repair_fail_waits_for_the_others`.
