# New, and no fault of the product: a test took a full disk to have no room at all

Found by a run of the project's tests.

- **How it showed.** `a_run_that_was_killed_is_read_on_a_disk_with_no_room` failed once: the full disk showed a tick that only one recorder had had at the kill.
- **Cause.** The last page of a journal has room even then. So recovery could copy that tick to a second store, which saves it. The test compared with the disks as they were before.
- **Fix.** It makes the same comparisons with the disks as the read has left them.
- **Evidence.** In 14 runs that were killed with two recorders paused, what was shown differed 9 times from what outlasted any loss before the read, and never from what did after it.
