# K167: `upgrade` skipped a binary that it could not read

Found by model-run outside testing of 0.5.0.

- **How it showed.** With mode 711, two builds had one version, and `upgrade` restarted nothing and exited 0.
- **Cause.** The checksum was left out if the file could not be read.
- **Fix.** Such a build is named by its file's device, inode, length and time. The ELF build id was considered, but two files can differ and share it.
- **Test.** `a_file_that_is_installed_anew_has_another_stamp_even_if_it_is_as_long`.
- **Cost.** One such build has another version on each machine.
