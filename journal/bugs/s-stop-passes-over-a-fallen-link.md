# `upgrade --stop` exited 0 with a link down for good

Found by model-run outside testing.

- **How it showed.** Under 0.5.0, one area alone had renamed a link's input, and the link had stayed live. The upgrade of both areas said "with full redundancy", and the link never came back.
- **Cause.** An upgrade never looked at links between areas, since those are down while the areas run two protocols.
- **Fix.** The pass after the last area waits for every link too, and names those that are not live. A stop of one area lists them at its end, and does not fail, since its neighbour may not have been upgraded.
- **Test.** `a_link_that_is_down_after_the_last_area_fails_a_stop_until_it_is_named`.
- **Cost.** A link that was down before fails the command too, until `--unwired` names its input. Hosts of 0.5.0 cannot be asked which links were live.
