# K157: the page showed false faults (partly open)

Found by model-run outside testing.

- **How it showed:** After a takeover that had worked, it said that standbys "could not take over". It marked a sound controller as the root cause while the next area was down. A planned change or stop flashed faults.
- **Cause:** The alarm meant the next takeover, and read as the last. A fallen link names the controllers that read it, and the map took those for its cause. A survey does not know that nodes which end or start do so on purpose.
- **Fix:** The alarm says "not ready for a takeover", and a fallen link marks no root.
- **Test:** `the_waits_that_a_deposed_leader_left_behind_raise_nothing`, and the browser test of a railway's page. `a_planned_change_shows_no_fault` is expected to fail.
- **Cost and limits:** The flashes are open, and were not attempted. A host would have to tell a survey that it is changing or stopping, and a survey would have to believe that of a host which then falls silent, for a limited time.
