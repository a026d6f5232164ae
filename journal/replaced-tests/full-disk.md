# A full disk under the journal

`a_full_disk_under_the_journal_ends_the_recorder_and_loses_nothing` failed each recorder's 50th write at every start, which used to be its 50th commit. A growing journal now writes each page once as a blank
and once as a record, so a recorder lived for only 25 commits. The three were then hardly ever up together, and the test failed 12 times of 12 while it waited for progress. It now fails the 100th write. Its assertions are unchanged.

## Second reading

The scenario and the assertions are kept: each recorder must fail twice with its cause, and all that was watched must be stored. The new count restores about the old rate of faults for each commit.
The fault is aimed less exactly. Blanks are written 64 at a time, so the write that fails may be a blank, and nothing requires that a record's own write ever fails. Before, it was always a record's.
