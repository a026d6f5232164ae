# K141: retiring a host dropped confirmed commands

Found by model-run outside testing.

- **How it showed:** With no fault, `events` lacked the last commands before the change, and exited 0.
- **Cause:** A leaving host copied its logbook once, when the change was staged, and took reports until it ended.
- **Fix:** From that step on it copies each observation to the next plan's keepers at once, and confirms a report or a doubt only when one of them has it. The log has the commands too.
- **Test:** `a_spare_has_keepers_and_all_that_it_takes_while_it_is_retired_is_listed`.
- **Cost and limits:** A report to a leaving host waits for one copy, for a second at most. A last copy at the host's end does not work, since the keepers refuse a retired key by then, and no exception was made to that. What a retired host sees after the keepers have switched is not kept, and is no gap.
