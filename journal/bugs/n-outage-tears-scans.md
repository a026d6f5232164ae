# New, and open: after a driver's outage, its scans and records are torn for good

Found by model-run outside testing. 0.4.0 has it.

- **How it showed.** One field of a record had a safe value, and the other none. The driver started 3 s late. From then on the two came from scans 3 s apart, and about 300 saved outputs said "clear, with 8 axles".
- **Cause.** The first field ran on with substitutes. Inputs that are ahead wait for their scan only within a buffer's length, as any further ahead meet the others in no stage. So no equation mixes two scans,
  but a client that reads a copied record does, and so does an `assert`.

Four promises cannot all hold beside whole scans: the input with a safe value runs on, the other is not made up, no input takes ticks faster than its clock, and every stream moves again soon after a fault.

## A fix that was taken back

The parts of a record or array waited for each other at any distance. The script then held. Outside testing of that showed its cost: after an outage of 10 s, all of that driver's inputs that were ahead stood for 10 s more, while
`status` said healthy. Eight trains in that time were latched as part of the outage. With no fault, a field that was first named 8 s late merged six trains of another input. We judged that worse than the bug.

That testing also found that `Declared::continues` goes by the model's previous column, and not the controller's. Today that only decides where a long scan is split into entries.

## Not tried

- To hold substitutes back while another part of their record has no reading. A spare element that nobody supplies would then stall its array at the first gap.
- To refuse a new plan in which only some parts of a record have safe values. It would not cover separate inputs, or a part that is named late.

Tests, both expected to fail: `a_record_is_whole_again_however_far_a_field_has_run_ahead` and the next, in `sim/tests/field.rs`.
