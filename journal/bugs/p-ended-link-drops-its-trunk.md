# A renamed link dropped the other links of its trunk

Found by model-run outside testing.

- **How it showed:** One linked output was renamed. Another link between the same two controllers stood still for the whole age limit, and then fell for one to three ticks.
- **Cause:** The trunk waited at the ended link's last tick until that value was too old. The other link's value of the same tick was at least as old.
- **Fix:** A link that has had no tick for 100 ms stops holding its trunk back once another link has only 60 ms left.
- **Cost:** If one output of a trunk stalls alone for nearly the whole limit, its link now falls up to 60 ms sooner, and the others do not fall.
- **Left:** The other link still stands for nearly its limit, so a Modbus lamp behind it, which needs a margin, is put out. A larger reserve would drop sound links sooner. A word from the sender that the link has ended would also come when its output only moves to another host.
- **Test:** `a_link_that_ends_lets_the_others_of_its_trunk_go_on_before_they_expire`.
