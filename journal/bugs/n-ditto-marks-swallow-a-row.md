# New: two ditto marks swallowed a row

Found by reading, in model-run outside testing.

A file that is typed in an editor may have `"` for "the same as above" in a column of notes. To CSV, two of them quote one cell of two lines. So the second row vanished, and with it a safe value or a coil.

Refusing every cell of several lines would refuse notes as spreadsheets save them. But a ditto mark fills its cell, so there is a separator on the inner side of one of the two quotes. A cell of several
lines that begins or ends with the separator is now refused, in every kind of table. That includes a true note of several lines which ends in a comma. So is one whose closing quote has text after it,
as when a quote that was left open meets the next note's.

Test: `ditto_marks_swallow_no_row_but_a_note_may_have_several_lines`, in `crates/model/trace/tests/files.rs`.
