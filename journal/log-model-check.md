# Checking the log

## Problem

A study made before the build checked an abstract model of the log's rules, and found that looser
readings of them lost committed entries. It left out three overlapping starts and stopped clusters,
and it was not the code. The aim here was to search the real `Writer`, `Recorder` and `recover`,
through their real cell encodings.

## The model

One log and three recorders. Every sample and message that was ever sent stays available, and a step
may take in any of them. That one device covers loss, repeats, reordering and delay, with no queues
in the state. Every boot of the writer stays alive, so a crash needs no step of its own.

In every state, no two nodes may have called different entries committed at one index. Also the
three disks are copied and recovered, once as they are and once with each disk emptied, and every
committed entry must be found. The second check turned out to be the sharp one. It reports a loss in
the step that makes it possible, so no further writer is needed to expose it, and it was the check
that caught all 19 removed rules.

It is a plain search and not `stateright`, which was not tried. The two reductions that matter
(cached node steps, and dropping states whose messages another state includes) need to look inside
the set of visited states.

## Making it small enough

Two boots with one entry each, no faults. Times are from a loaded machine.

| Version | States | Time | With one empty disk |
|---|---|---|---|
| Steps cached by node and whole inbox | 16,828 | 33 s | over 40 s |
| Cached by node and the one or two messages read; shallow states first | 16,858 | 0.45 s | over 40 s |
| Dead messages dropped; every run and fetch offered at once | 5,557 | 0.38 s | 558,761 states, 25 s |

Wrong guess: that searching shallow states first would let fuller inboxes absorb the others. The
count did not move. Most inboxes differed in messages that nobody could use any more, or in which
suffix a writer happened to have been asked for.

What the reductions assume, and the seeded tests do not: that a writer's decision rests on two
statuses at most, that the two replies of a round arrive together, and the list of dead messages in
`Rules::has_use`. Time, the choice of what to fetch, runs over several cells, and several logs are
outside the model.

## Sizes

`[2, 1]` is two boots, which append two entries and one. "Peers" adds marks and catch-up. No size
has a violation.

| Boots | Also | States | In the quick tests |
|---|---|---|---|
| [1, 1] | | 5,557 | yes |
| [2, 1] | | 46,461 | yes |
| [1, 1] | peers | 18,745 | yes |
| [2, 0] | peers, a tail of one entry | 34,963 | yes |
| [1] | peers, a restart | 5,603 | yes |
| [1] | an old disk | 6,925 | yes |
| [1] | two empty disks in turn | 8,882 | yes |
| [1] | two empty disks at once | 27,032 | yes |
| [1, 0] | an empty disk | 112,130 | yes |
| [1, 1] | stop, recover, resume | 11,611 | yes |
| [1, 1] | each boot may start again | 327,485 | |
| [2, 1] | peers | 532,487 | |
| [2, 1, 0] | | 1,225,670 | |
| [2, 1, 1] | | 1,802,226 | |
| [1, 1, 1] | peers | 1,575,040 | |
| [1, 1] | an empty disk | 598,646 | |
| [2, 0] | an empty disk, a tail of one entry | 754,488 | |
| [1, 0] | two empty disks in turn | 857,349 | |
| [1] | two old disks in turn | 289,664 | |
| [1] | a restart, then an empty disk | 487,741 | |
| [1, 0] | an empty disk, then recovery | 120,684 | |
| [1, 1] | peers, an empty disk | 6,776,074 | |

An old disk under *two* boots is not covered exhaustively. Every past disk is part of the state, and
the search had found nothing but not ended after 23 minutes for [1, 1], or 4 for [1, 0]. The seeded
tests do mix old disks with many boots.

## Each rule is needed, and random tests would not have said so

Each row takes one clause out of the real code, behind `cfg(test)`. The last column is the same
removal under the seeded fault test (200 seeds of 1,500 steps), run once at ee17a89.

| Rule | Taken out | States to a violation | Seeds that fail |
|---|---|---|---|
| 1 | the boot nonce | 375 | 44 |
| 2 | a promise never falls | 1,001 | 194 |
| 3 | no receipt under a higher promise | 1,646 | 0 |
| 3 | both receipts of one epoch | 6,071 | 0 |
| 3 | no gaps | 480 | 111 |
| 4 | weighing both promises | 1,047 | 19 |
| 4 | epoch before length | 456,133 | 0 |
| 4 | committing what was adopted | 523 | 7 |
| 5 | switching only when complete | 1,135 | 159 |
| 5 | making way only when outrun | 843 | 5 |
| 5 | a partial log has no rank | 21,461 | 25 |
| 6 | a mark's epoch | 6,988 | 0 |
| 7 | merging on a whole disk | 1,075 | 186 |
| 7 | merging promises | 33,199 | 0 |
| 8 | comparing start numbers | 539 | 0 |
| 8 | asking peers for the number | 334 | 102 |
| 8 | the fresh nonce | 508 | 7 |
| 9 | two whole disks | 4,347 | 0 (it never loses two) |
| 10 | recovery's own epoch | 7,031 | 0 |

The quick seeds miss 8 of the 19. A seed "fails" on any of its checks, a store's included, and not
only on a lost entry.

## Restores

Two or three disks get any state that they have ever had, every cell and message is gone, and a new boot of the writer
begins. One witness is left: the boot's floor, the recorders' note, the last boot's entries in their cells, or two
receipts in the third's. What it knew of must never change, recovery must find that or refuse, and no recorder may
refuse while one disk has it.

Three merges in any order are too many: two searches passed 10 million states each without an end or a violation. So
the recorders first take some rounds of messages in step. Seven cases are two or three disks by each witness.

| Boots | Rounds in step | Cases | States in each | In the quick tests |
|---|---|---|---|---|
| [1, 1] | 8, which ends the merges | 7 | 1,100 to 2,900 | yes |
| [1, 1] | 4 | 7 | 29,000 to 42,000 | one |
| [2, 1] | 8 | 7 | 4,300 to 11,100 | |
| [1, 1, 0] | 8 | the 4 with two disks, of which 2 are kept as tests | 16,600 to 27,800 | |
| [1, 1] | 2 | three disks and the note, run once | 2,465,175 | |

| Taken out | States to a violation |
|---|---|
| a writer adopts no log below its floor | 442 |
| a merge does not end below a floor; recovery is given the floors | 64 each |
| a start reads the writer's entry cell | 442 |
| a start reads the receipts that are left | 575 |
| a start learns its peers' floors | 474 |
| no promise while committed entries are lacking | 575 |
| a floor has an epoch | 3,894, with [1, 1, 0] |

The last row began as [a real loss](old-disks.md#details-that-mattered), which needs two boots before the restore.
The merge's clause is caught only through recovery: in a live zone the clause on promises covers for it. The floor in
the control cell and `Find` make a zone say why it stands, and have scripted cases only.

## What each method found in the real code

None of these lost or changed an entry.

| Error | Found by | Fixed in |
|---|---|---|
| A partial copy of an epoch whose only disk was lost blocked every later merge | suspected while writing the model, which confirmed it in 5,848 states | ee17a89 |
| Recovery reported a contradiction when a partial copy was longer than every log left | 100,000 seeds | ec18ae5 |
| A saved count could fall after a slow merge ([saved counts](log-recovery.md)) | 100,000 seeds | ec18ae5 |
| Catch-up used one peer, and gained too slowly with one-entry replies | 100,000 seeds, once the fix above made a count wait for catch-up | 37f8b73 |

The first 200 seeds passed on the first try, and said little: each of the last three errors showed
in roughly one seed in ten thousand. The third full run, at 37f8b73, passed all 100,000 seeds, with
48 million entries committed under faults. The 13 seeds that had failed are now in the quick tests.
The model had missed the second and third errors. Its logs are too short for one, and it does not
check counts.
