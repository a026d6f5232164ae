# New: a rename gave an input or a lamp another safe value

Found by model-run outside testing during the fixes.

- **How it showed.** A renamed field input came under another pattern of the safe values, and with its driver down a signal went from Red to Green. Under no pattern, the
  railway stalled. A renamed lamp lost its safe value.
- **Cause.** Safe values are kept by pattern, and `change` followed a rename only for `--field`.
- **Fix.** `lockstep/src/renames.rs` refuses a new name with another safe value, unless the row that gives it is new. It is not enough that `--safe` is given, since the old file
  is often given again. Streams are renamed without a row, so they pair by behaviour, and what is left by type.
- **Cost.** Dropping a lamp while adding an unrelated stream of its type with no safe value takes two changes.
- **Test.** `a_rename_gives_no_input_or_lamp_another_safe_value` in `lockstep/tests/service/safe_values.rs`.
