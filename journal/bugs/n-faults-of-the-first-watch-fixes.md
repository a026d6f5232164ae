# The first fixes for lost trains invented some, and stalled beside a dead standby

Found by model-run outside testing during the fixes. None was in 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A `switch` half a second after trains all over a controller of 2,048 inputs latched about 40 of 64 again. | [A question](w9-train-seen-only-by-standby.md) named one group of 32 inputs, so the others waited for seconds. We had put that down as a cost. | The standby first gives a digest of the whole set, which the leader looks for among its own trains. Only if they differ does it go group by group. |
| `change --field` on an input that had followed `set`, or a rename, latched one false "occupied". | The input had a past, so [its driver's first reading](w8-trains-lost-with-their-holder.md) raised a gap that nothing answered. | Both now count as [moves](w7-trains-lost-in-a-move.md), also on one machine. An input that no driver had holds nothing, and a renamed one holds what its old name did. |
| With a dead standby, each silence of half a second from the leader's driver stalled for 2.66 s. | The leader [believed the standby's last note](n-substitutes-before-the-takeover.md) anew each time. | It remembers a note that it has waited on in vain. |
| With standbys, a restart tore a driver's scan, even within a record. | Only the inputs with a gap waited for a takeover. The rest of their scan ran ahead, and they then filled those ticks from later scans. | All inputs of that seat wait. |
| A gateway with several devices that was started again within 60 ms latched one to three of four clear tracks. | Its drivers took the seats in another order. The first scan in a seat replaced the only record of when another device's inputs had last been read. | A scan keeps that time for the inputs that are not its own. |

A receipt for all groups at once, as before, would have been simpler for the first. But a takeover would then lose a train that only the standby had seen and not yet named.

## Cost

Where the digests differ, each group takes a round trip. The drivers of a run on one machine may name a new input a second or two before the change.

## Tests

`trains_all_over_a_large_controller_are_not_repeated_at_a_switch_nor_is_one_among_them_lost`, `a_dead_standby_holds_up_no_substitute` and
`drivers_that_restart_at_once_leave_no_break_whichever_seats_they_take` in `crates/testing/sim/tests/watches`, `a_scan_stays_whole_while_one_of_its_inputs_waits_for_a_takeover` in `field.rs` beside it, and
`a_change_that_wires_an_input_or_renames_one_substitutes_nothing` in `crates/lockstep/tests/field/watches.rs`.
