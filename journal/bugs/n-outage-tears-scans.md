# New: after a driver's outage, its scans and records are torn for good

Found by model-run outside testing. 0.4.0 has it.

- **How it showed.** One field of a record had a safe value, and the other none. The driver started 3 s late. From then on the two came from scans 3 s apart, and about 300 saved outputs said "clear, with 8 axles".
- **Cause.** The first field ran on with substitutes. Inputs that are ahead wait for their scan only within a buffer's length, as any further ahead meet the others in no stage. So no equation mixes two scans,
  but a client that reads a copied record does, and so does an `assert`.

Four promises cannot all hold beside whole scans: the input with a safe value runs on, the other is not made up, no input takes ticks faster than its clock, and every stream moves again soon after a fault.

## A fix that was taken back

The parts of a record or array waited for each other at any distance. The script then held. Outside testing of that showed its cost: after an outage of 10 s, all of that driver's inputs that were ahead stood for 10 s more, while
`status` said healthy. Eight trains in that time were latched as part of the outage. With no fault, a field that was first named 8 s late merged six trains of another input. We judged that worse than the bug.

## What is refused now

`run`, `plan`, `bundle` and `change` refuse a record or array in which only some field inputs have safe values. That also refuses one whose parts an equation joins, and an array with a spare element that has none.

We tore a run under 0.4.0. This version exported and verified it, and resumed it once `--safe` named both fields. They stayed apart until a `change` to the same model. Hosts go on with the bundles that they have.

Test: `so_are_safe_values_for_only_some_field_inputs_of_a_record_or_array`, in `crates/lockstep/tests/field/assertions.rs`.

## A long scan was split in the wrong place

Outside testing also read that `Declared::continues` went by the model's previous column, and not the controller's. A variable whose first part is no field input then counted as part of the one before it. If the two
did not fit one entry, a crash could tear either. We showed the wrong flag in a bundle, but not such a crash.

Test: `a_controller_knows_the_parts_of_a_variable_whichever_others_it_lacks`, in `crates/tools/provision/tests/bundles.rs`.

## Left open at first

Separate inputs of one driver, and a record with no safe values whose driver names a part late. No start knows which driver will have an input, or when.

Not tried: to hold a part back while another has no reading. A spare element that nobody supplies would then stall its array.

Tests, both expected to fail: `a_record_is_whole_again_however_far_a_field_has_run_ahead` and the next, in `sim/tests/field.rs`.

## Since then

[Counting trains](../counted-trains.md) let the wait come back, for all inputs of one driver, and `status` names it. No test of it is expected to fail any more.
