# A renamed link dropped the other links of its trunk

Found by model-run outside testing.

- **How it showed:** One linked output was renamed. Another link between the same two controllers stood still for the whole age limit, and then fell for one to three ticks.
- **Cause:** The trunk waited at the ended link's last tick until that value was too old. The other link's value of the same tick was at least as old.
- **Fix:** A link that has had no tick for 100 ms stops holding its trunk back once another link has only 60 ms left.
- **Cost:** If one output of a trunk stalls alone for nearly the whole limit, its link now falls up to 60 ms sooner, and the others do not fall.
- **The rest:** The other link still stood for nearly its limit, so outside testing saw a Modbus lamp behind it put out. A host now answers a request for a link that a change has taken from it, and the link stops holding its trunk once no host offers it. An output that only moves has been offered by its next host already, which had been our reason against such a word. A larger reserve would have dropped sound links sooner. Silence as the sign of an end would have dropped them under loss. If a dead host's offer remains, the first rule still applies.
- **Test:** `a_link_that_ends_lets_the_others_of_its_trunk_go_on_before_they_expire`, and `a_link_that_a_change_ends_does_not_hold_the_others_of_its_trunk_until_they_are_old`.
