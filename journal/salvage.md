# Salvaging a run that is refused

## The problem

A zone refuses to start if its disks cannot show all that it has saved. Readers run the same audit, so they refused too. With two disks lost, the third held nearly all history, and nothing could read it.
The one documented way out, to delete `witness/`, helped only if all disks were sound and from one moment.

## Options

| Option | Why it was or was not taken |
|---|---|
| A switch that makes a zone start anyway | It would change the only copies, and let a second history begin in place. |
| The best copy of each log, from any disk | It gains a few ticks, but must prove that the logs are of one history, which is the audit that has just failed. |
| One disk for each zone, and only its settled entries | Taken. Those were saved whatever the other disks say, so a fork needs no decision. |

`export` and `backup` share one switch, but do not give the same ticks. An export can show each zone as far as it goes. A restore needs every output to follow from the inputs, so a backup
is cut at the first tick that does not. All columns are cut there, since a restored plan would otherwise latch the other zones' old readings again, for as long as those were ahead.

A backup with a hole cannot be restored. So a lost volume becomes a floor if a checkpoint follows it, and the end of the history otherwise.

## What failed

The first version could not export the ticks before a lost volume, since that volume had the only link to them. A test showed it. Such volumes are now found on the shelves.

## Limits

A volume does not name its history. Where no sound checkpoint or link leads to it, the salvage takes the chain whose values were stored last, by the recorders' clocks.
A backup describes the present model's columns, so it cannot end under an earlier model. If a volume of that model is lost, [it may have to begin with the next model](bugs/k31-salvage-fails-on-an-earlier-model.md).

## Two cases that the first version refused

- **A lost volume of an earlier plan, with no checkpoint after it.** The state with which the next plan began is at the lost volume's own last tick, and a floor there still needs that volume.
  The salvage now replays one tick from that state, and begins there. If it cannot, it ends in the earlier plan. `export` could not read that plan's sound volumes either, since the lost volume had the only link to them.
- **A zone whose disks are all from below another zone's floor.** No tick then has all of its inputs, but the base has the model's whole state. So the backup begins at the floor, perhaps with no tick.
  The first try kept the old zone's chain. The backup passed and its restore failed, because no volume below the floor is copied. That zone now gets an empty chain.
