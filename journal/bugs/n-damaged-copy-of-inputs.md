# New: one flipped bit in a run's copy of its input file stalled it for good

Found by model-run outside testing during the fixes. No resume with the sound file mended the copy in `feed/`, since only its header and length were checked.

Reading showed worse. The copy is named by the file's text alone, but holds inputs by their numbers, so one that is put back from an earlier model could give an input another's values.

A resume now always makes the copy again, which costs as much as at the first start. It still compares no history if the text is the same. A host has no file to make it from, so
its copy is in its [inventory](h4-files-not-tied-to-their-plan.md).

Test: `a_damaged_copy_of_the_input_file_is_made_again_or_refused`. The test of a node that cannot start had used this very damage, and now gives the feeder a port that is taken.
