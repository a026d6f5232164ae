# A stall stayed open for good after its host's cells were deleted

Found by model-run outside testing. 0.5.0 has it too. New cells got a new lookout, which knew nothing of the open stalls and never noted their ends. Under the same plan the lookout now keeps what it knows of each instance, as it does through any restart.

Test: `a_stall_ends_although_the_hosts_cells_were_deleted_in_it`.
