# `switch` handed over to a host whose feeder was paused, and a refused `switch` kept a home away

Found by model-run outside testing.

- **How it showed.** `switch --away` exited 0, and streams stalled for 3.5 s. When it did exit 1, the home never took its lead back.
- **Cause.** The check of successors left the feeder out, and came after the homes were marked.
- **Fix.** The check covers the feeder of any controller with an input that no driver supplies. It comes first, and a later failure takes back the marks that the command has made.
- **Test.** `switch_hands_nothing_over_to_a_paused_feeder_and_then_keeps_no_home_away` and `a_successor_needs_its_feeder_unless_drivers_supply_all_its_inputs`.
