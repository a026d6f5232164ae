# New: a host that missed the change which gave it its first recorder counted as a lost disk

Found by model-run outside testing during the fixes. Release 0.4.0 has it too.

A host with no recorder was off while a change gave it one. The zone ran on the other two, and one of those then lost its disk. The zone refused for good, although only one disk had ever been lost and
the other had every tick.

## Cause

A host that was down at a change founds an empty store that counts as whole, unless it has been wiped since. [That was judged](h11-wiped-host-counts-as-whole.md) by its stores of the old plan, and this one had none.

## Fix

`disk.json` notes that no recorder has run on this data. Such a host's new recorders wait until both other hosts of their zone have answered, as they must anyway. Those keep the first disk number that they hear from
a host with recorders, before they answer. If the host's recorder had ever run on other data, they know another number, and it counts as lost.

| Idea | Why not |
|---|---|
| Its own record says that it ran the old plan | So does a wiped host's, two seconds after it starts on its old bundle. |
| Asking whether the data is still in doubt as a copy | A wiped peer, which knows of no change either, may have vouched for it by then. The mirror's test found that. |
| `change` refuses to seat a recorder on a host that is down | With three hosts left, a dead one could then not be retired. |

## Cost

If it gets recorders in several zones, all wait for the peers of each.

Tests, in `service/files/copies.rs`: `a_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk`, and its mirror, which follows it.

## Data that was moved

Model-run outside testing of the fix moved the host's data once, earlier in the same plan, and one real loss ended the zone as before. A copy had never counted as unused, since its recorder might have run on the original.

A copy now draws a new disk number, and so is judged like a wiped disk: both peers stored the original's before its recorder could run. To wait until all neighbours had confirmed the plan would have rested on hosts that may be wiped.

A host that had a recorder under an earlier plan was still known by its old number. At first its neighbours forgot that when both ran a plan in which it had none. The test of this then found that its old store made it wait for both
peers to follow the change, while the wiped one waited for it. That wait is now only for hosts that have recorders, or took part in the change.

Model-run outside testing then found that a host with only controllers, which is no neighbour of a spare, kept the old number. Only the word of the zone's own hosts now counts.

A spare greets only the first zone's hosts, so any other kept the number: one of another zone, or another spare. Now `change` names the hosts that get a recorder and had none, and every host forgets their numbers,
durably, when it stages the plan. That reaches both peers, since a change needs two hosts of each zone. It is safe, since the plan has yet to be decided, so that no such recorder can have run. To forget at the switch would not be: a
late peer may have been greeted by then.

A host that is wiped while it is down, and starts on a bundle in which it has a recorder, still counts as a lost disk. It cannot know that it has been a spare.

Tests: `a_host_with_moved_data_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk`, `a_former_recorders_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk` and `a_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk_to_a_host_that_it_has_not_greeted`. The last has two spares in one zone, and failed before. Five hosts with two zones were run once each way: the second zone stood before, and goes on now.

## A host that fails during the change

At first `change` named only hosts that were absent already. Model-run outside testing cut a spare's power just before the plan was staged: its peers kept its old number, and one lost disk ended the zone. All that get a
recorder are now named. One that takes part to the end is never judged by its number: if it has no store, it counts as lost.

A host that had made its store, but failed before it answered, could serve with no word from one peer. Had it and the other peer then been wiped, nobody would have known its number. That was found by reading, and the loss was not
reproduced. Such a host now waits for both peers, like any that missed the change, and keeps the store that it has. That wait is the cost.

Tests: `a_host_that_fails_while_the_plan_which_gives_it_a_recorder_is_staged_is_no_lost_disk` and `a_new_recorder_whose_host_had_made_its_store_when_it_failed_waits_for_both_peers`. Both failed before.

## Still open

If a peer dies before such a host is back, the zone stands until that peer is back or replaced. Model-run outside testing found that this now holds also for a host that had made its store, which went on before.
It stays, since a stall is better than a lost disk that passes for whole. `a_host_that_has_missed_the_change_which_gives_it_a_recorder_serves_beside_a_dead_host` is expected to fail.

### Two histories that look alike

N gets its first recorder while it is off. Its peers are A and B, and B is now dead. Suppose that N could go on beside one peer.

1. N has never come back until now. Its empty store is as good as whole, and A has everything.
2. N came back while A was off, greeted B, and committed with B. It was then wiped, and started again on its old bundle.

A has the same disk in both, N has no store and no note that a recorder has run, and only B knows N's earlier disk number. To go on is right in the first, and loses saved ticks in the second, after one lost disk.
`status` now names the remedy: start B, or `replace --wiped` it.
