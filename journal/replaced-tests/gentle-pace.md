# Tests of regions that are apart

`service/pacing.rs` is now `service/ahead.rs`. Two of its tests waited for a number of ticks that came to most of the time that their change took. They now wait until the lead has shrunk to 100 ticks, with the same leads, faults and assertions.

`a_spare_input_holds_up_no_change_although_another_input_is_further_behind` has moved there, unchanged.
Its change now takes [seven times the lead](../bugs/r-regions-come-together-at-half-rate.md), which is three minutes, so it should begin first.

The seeded walk keeps the order of its seven steps, and has three more among them: `--keep`, an upgrade and a salvage. It also has a link, and checks each gap. Since `--keep` drops ticks, it checks each value against the value before, and against all that it has seen earlier.
