# A bad bit in the format number of a node's file kept that node down

Found by the first long trial of `chaos --only flip-files`, with seed 7.

- **Cause:** A node deletes a file in shared memory whose checksum is wrong, and the supervisor then makes new files. But the format number is outside the checksum, and gave another error.
- **Fix:** It deletes the file for either error.
- **Test:** `a_node_starts_again_although_the_number_of_its_files_format_has_a_bad_bit`.
