# H12: copies were lost or never made while `status` said healthy

Found by model-run outside testing of 0.4.0. There were three causes.

| How it showed | Cause | Fix |
|---|---|---|
| An older volume was deleted under a running recorder, and nothing noticed for a day. | Only the newest was looked for between scrubs. | Each second a recorder looks at the times of its shelf's directories, and lists those that have changed. A file that has gone is reported and fetched at once. A scrub follows, and drops the report if the file was in no chain. |
| A host that started before its peers mended only its newest damaged volume. | A scrub cannot walk past a volume that it cannot get, and the next came a day later. | Each volume that is mended outside a scrub calls for another. |
| Recorders on one host never saw each other's volumes. | The host listed the shelves that existed when it started, which was before `begin`. | It names those of its share's recorders, whether or not they exist. |

Scrubbing more often was the other way to find a deleted file. At 4 MB a second that takes hours for a long history, however often it
starts. A first version of the new reports had a race: a fetch that failed could report a file again after the scrub had found it
to be in no chain, and the alarm would have stayed for a day.

It costs one `stat` a second for each 90 minutes of history, and 24 bytes of memory for each volume and some for their index. A bit that
flips in place is still found only by a read or by the daily scrub.

The tests are `a_volume_that_is_deleted_under_a_store_is_reported_and_fetched_unless_it_is_in_no_chain` and
`a_scrub_that_could_not_pass_a_volume_is_done_again_once_that_is_mended` in `recorder/tests/disk/replacements.rs`, and
`lockstep/tests/cluster/one_host.rs`.
