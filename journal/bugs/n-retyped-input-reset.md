# New: an input with another name and another type fell to zero at a `change`

A lead of model-run outside testing, which a test of the mapping then showed. `busy: bool` became `axles: int`, and a track that was `set` occupied read as clear.

A new input was asked about only if it had a dropped one's type, or was linked to it by a variable. It now is whenever an input is dropped. That also refuses an unrelated
removal and addition, which takes one row.

Test: `an_input_with_another_name_and_another_type_is_asked_about`, in `crates/plan/carry/tests/carry/pasts.rs`.
