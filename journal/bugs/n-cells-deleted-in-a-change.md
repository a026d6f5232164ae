# New: after files in `/dev/shm` were deleted during a change, a node that died never came back

Found by model-run outside testing during the fixes. The change succeeded, and the next node to be killed failed for ever with "No such file".

A supervisor finds deleted files by comparing with an inventory. For the next plan's directory, it took the first one at the switch, after the loss. It now takes one when it
makes the directory, and makes a new directory at the switch if a file has gone. Those nodes then start as after a reboot, as they do whenever ports are deleted.

Test: `a_node_comes_back_if_its_file_was_deleted_while_it_waited`, in `crates/lockstep/tests/service/interruptions.rs`.
