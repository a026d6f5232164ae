# K163: `upgrade` handed over across a cut link

Found by model-run outside testing of 0.5.0.

- **How it showed.** The old leader's driver could not hear of its successor, and wrote the safe value.
- **Cause.** A cut link names both ends, so it was excused as trouble of the first group. `upgrade` checked no successor, and `switch` did not look at links.
- **Fix.** A link is not excused while its group leads anything. The shared handover also refuses a successor with no link to the leader, or to a neighbour that the leader reaches. A link is still excused for a group that leads nothing, since a bad build's medium looks like that, and must be taken back.
- **Test.** `no_step_is_taken_while_a_link_of_a_host_that_leads_is_cut` and `a_successor_needs_its_links_to_the_leader_and_to_its_neighbours`.
