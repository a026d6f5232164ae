# H8: a backup without `past.bin` passed `verify`

Found by model-run outside testing of 0.4.0. A copy of a backup that lacked this one file passed `verify`, exported nothing with exit 0, and aborted
its restore. A missing file stood for an empty past, although a backup is nothing else.

[H4](h4-files-not-tied-to-their-plan.md) has the fix. A backup of 0.4.0, which has no inventory, must have a past that ends with its manifest's plan.

Test: `each_file_of_a_run_and_of_its_backup_is_tied_to_its_plan`.
