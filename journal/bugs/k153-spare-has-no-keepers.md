# K153: a spare's events were never copied

Found by model-run outside testing.

- **How it showed:** They went with its disk at any age.
- **Cause:** The copies had their own way to find keepers, which found none for a spare.
- **Fix:** That second way is deleted. They use the directory's keepers.
- **Test:** `a_spare_has_keepers_and_all_that_it_takes_while_it_is_retired_is_listed`.
- **Cost and limits:** None.
