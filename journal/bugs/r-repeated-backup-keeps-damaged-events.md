# A repeated `backup` did not mend a damaged line of its events

Found by model-run outside testing.

- **Cause:** It fetched only pages whose lengths differed, and a flipped bit leaves the length. And it took a backup with a damaged manifest for a strange directory.
- **Fix:** It counts only its sound lines. For a backup that cannot be read, it names the file. That is not mended, since nothing would show that the run goes on from that backup.
- **Left:** A host and its keepers still compare plain lengths, since they do so at each greeting. A line that is damaged in every copy is a `gap`.
- **Test:** `a_backup_mends_a_damaged_line_of_its_events_and_names_a_damaged_file_that_it_cannot_mend`.
