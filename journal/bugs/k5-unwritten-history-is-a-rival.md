# K5: a history that was never written kept a zone from starting

A sweep of the simulator [found it](n-restored-zone-is-undecided.md), with seed 8810153. We printed the three disks at the refusal.

| Seat | Its eras | Its first log |
|---|---|---|
| 0 | up to 40 | 1,872 entries |
| 1 | then 56, in which it was written | 1,981 entries, which begin with those |
| 2 | then 121 and 138, in which it was not | the same 1,872 entries |

**Cause.** Seat 0 fits both histories, so each has two disks. The audit tried the one with the later date, found that it would give up written ticks on a date alone, and refused. That was right. But it never tried the other, which gives up nothing.

**Fix.** Only after that refusal, and with all three disks of each zone, the audit tries a history that has no written rival and is seen to begin with every log on every disk, to its uncommitted end. It must pass the whole audit, with a replay. Otherwise the refusal stands.

So no audit that passed before has another result. An entry that was committed is on two disks, so one old disk cannot hide it from that test.

**Second reader.** A model that had not written the change read it, and found no history of covered faults that loses a tick. The old audit took the same side, with fewer checks, whenever its date was the later one. That is an argument: the model check does not reach this rule.
The reader also found the fix narrow. A disk's uncommitted end of another epoch is never compared, so the refusal then stands. And a prefix whose digest is no longer stored counts as held.

**Cost.** If an operator had put the zone back on purpose, no tick has been made since, and one disk then comes back from the history that was given up, that history goes on. The same already happened when a claim ruled the later one out.

**Test:** `a_zone_whose_disks_are_put_back_after_a_change_goes_on_or_is_named_as_old`, which was expected to fail.
