# Outages from the saved times

## The problem

`events` took each outage from what the hosts had noted. Model-run outside testing found eight ways in which that missed, shortened or invented one: standbys that led, a restart, a paused supervisor,
a woken leader, deleted cells, a restarted recorder, a deposed leader and a host that was late for a change. The first six each got a rule of its own.
Each was found by comparing `events` with `export --times`, so the product had the true answer all along.

## Options

| Option | For | Against |
|---|---|---|
| One more rule: a deposed leader begins a vacancy. | It is small, and `status` would have it too. | A lead that commits nothing would still end the vacancy, and the ninth case would follow. |
| `events` reads all times. | No stored byte changes. | At 50 Hz a stream has 130 million times a month, and a prune deletes those of outputs. |
| It searches the chain for volumes with too few ticks for their time. | It reads only indices, at doubling distances. | A stream that runs at 49 Hz loses a second each minute, so nearly every volume would be read. |
| **Each volume's index lists its lulls, and names the last volume that has any.** | One index is read for each volume in which an outage ends. A prune keeps indices. | Volumes of earlier releases list none. |

Only the last was built. The others were judged on paper.

## What it took

- An earlier plan's chapter does not say which controller had a stream, so the index has that too, as two numbers for each controller.
- The list follows the commands in the index's appendix, which earlier readers pass over. So volumes keep format 5.
- The notes stay, for causes. A lull joins the line of the noted stall that is nearest in start and end, so all the rules for causes are unchanged.
- Times are wall clocks. A leap forward looks like an outage, and a leap back hides one. So no time is believed near a `clock` event, and there the notes decide as before.
- A stop of all hosts is a lull too. A lull is left to the notes if some host started in it while no other ran.

## Measured

- With datagrams 300 to 600 ms late, five gaps of 1.2 to 3.3 s were each listed with the start and length that `export --times` gave.
- We feared that a lone recorder would go on dating values that are not committed, and so hide an outage. With two recorders paused for 5 s, the stall began 0.27 s late and was 4.8 s long. With standbys it was 1.1 s, [which we had not tried](bugs/r-unsaved-values-shorten-an-outage.md).

## Limits

`status` must answer in a second, and still goes by the notes. So does `events` for ticks that `--keep` has dropped, since the lulls go with their volumes.
The cost over months was not measured.
