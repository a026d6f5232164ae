# New: an input that took another's place started at zero, and nothing asked

Found by model-run outside testing during the fixes.

- **How it showed.** A filter was put in front of a track input, so that the old name became a variable of a new input. That input was in no field and read
  false: an occupied track was clear for good. A plain rename with the row `*,*` did the same.
- **Cause.** `renamed_inputs` took an old input for kept if any variable had its name, and took `*,*` for an answer.
- **Fix.** An old input is kept only if a new *input* is paired with it. Only a value, `afresh` or a row that pairs the input answers the question. That also covers
  the reverse edit, in which a filter is taken out and its variable becomes the input.
- **Missed at first.** Further outside testing showed the same with another type, as in `occupied = axles > 0`. An input that feeds the old one's variable, or was computed from
  a dropped input, is now asked about too. `an_input_that_takes_the_place_of_one_of_another_type_is_asked_about` shows it.
- **Cost.** One more row in the carry file for such edits.
- **Test.** `an_input_that_takes_the_place_of_another_is_asked_about_whatever_keeps_the_old_name` in `plan/carry/tests/carry/pasts.rs`.
