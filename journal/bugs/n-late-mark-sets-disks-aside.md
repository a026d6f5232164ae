# New: a repeated mark had recorders set their true disks aside

Found by a new kind of storm in `quorum` (`WriterImagesAndDisks`, seeds 30 and 95 of the first 1,000). No real process was tried.

An opener goes on marking for as long as one recorder is still copying. The other two had opened and saved more, and then closed at a sign of two histories. To the opener they looked unmarked, so it marked them again.
Each had settled more than the era's bases, took its disk for one of another history, and set it aside. The zone was left with a partial copy, and refused to start. A late mark could do the same to any recorder that had closed.

A mark now counts only for an era that the disk has not seen open. There is no cost.

Test, with its rule and without: `rule_13_no_mark_is_taken_for_an_era_that_has_been_open`.
