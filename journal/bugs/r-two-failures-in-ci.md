# Tests that failed once in CI

The causes were found by reading, and no failure was repeated.

- **`a_deployment_that_loses_power_as_a_change_is_decided_…`.** `export` took gathered data for that of running hosts. The test had just opened it in its own process, which locks each host's directory. A child that another test had forked meanwhile keeps such a lock until its `exec`. A lock is now given up when it is dropped, and `a_lock_ends_with_its_holder_although_a_child_has_its_file` shows that. The shared lock of one who only asks whether a directory is held could linger in the same way, and hold a start up. `a_probe_leaves_no_lock_although_a_child_has_its_file` is for that.
- **`a_command_gets_a_later_tick_than_the_last_one_to_an_input_that_has_left_its_controller`.** It gave a `hold` right after `change` had exited, and the connection was reset as the last plan's server ended. `change` now [waits for the new plan's server](s-change-ends-before-the-switch.md).
- **The walk of drifting stations**, in the next run. Right after a change, `client` was no bundle. The test replaced that directory by a copy, while a thread of its own process, which each `Cluster::open` leaves, was putting the new plan into it. The test now lets `client` follow by itself, and demands that it does. Its steps and checks are unchanged. The same race may be behind [its earlier failure](p-no-count-after-a-reboot-and-an-edit.md), which we have not shown.

## A prune right after a kill

`a_prune_frees_the_copy_in_the_bundle_of_a_restored_host_too` failed once with "is in use by another process". It kills a supervisor, whose recorder ends only afterwards, and prunes at once. The refusal is right.
It now waits for that disk as the test of operators already did, and any other error still fails it.
