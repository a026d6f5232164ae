# The railway's root barred the way back to 0.5.0

Found by model-run outside testing. It was a regression from [the root](../who-speaks-for-an-area.md).

- **How it showed.** After one area's first change, 0.5.0 could restore no area into `bundles`, and called `links.json` damaged.
- **Cause.** The root was written over that release's file.
- **Fix.** It has a file of its own, `root.json`.
- **Test.** `the_railways_secret_of_the_last_release_gains_a_root_and_still_links_its_areas`.
