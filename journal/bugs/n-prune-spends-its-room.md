# New: a prune on a full disk used up the room that it had made

`a_prune_needs_no_room` failed now and then under load. Its steps passed 187 times as they were, and failed twice in 121 runs whose processes were paused at random.

- **Cause.** After it had freed room, `prune` sealed a volume if that fitted. It could then fail to write its event. Pauses changed which recorders had sealed, and so the room.
- **Another cause,** found by reading: it failed if the first recorder had nothing to free, since it noted that one's tick before the others had made room.
- **Fix.** All recorders free room before any must note its tick. A prune seals only with 16 MiB free.

Test: `a_prune_leaves_the_room_that_it_has_made_although_the_first_recorder_has_none_to_free`. Its steps, as scripts, showed each cause in the build before.
