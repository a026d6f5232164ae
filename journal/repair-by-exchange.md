# Repair by an exchange of machines

[A repair](repair.md) was a change of plan. It paused every stream for 340 to 500 ms, so it dropped lamps that the death had not. [The rules](../docs/internals/repair.md) have the result.

## Who the spare becomes

| Option | Verdict |
|---|---|
| Keep the spare's host number, and move seats to it | Shares name hosts by number, so every neighbour's share would change. That is a change of plan. |
| The spare runs the dead host's share beside its own identity | Two supervisors want one base port. A dead machine that returns would still need an identity. |
| **The two hosts exchange machines** | It is two ordinary replacements. The returning machine, a wiped spare and a spare that is put back are then one case: a silent host whose address has a machine that waits. |

The cost is that names follow shares, and not machines. So `change` and `upgrade` read a moved host's domain from the file's entry with its address, and the service notes that domain beside the bundle until the next change.

The service makes the keys, as `replace` does, and sends them over TLS. A key that the spare makes itself would gain nothing while `bundles` holds every host's key, and a wiped spare could not be given the same generation again.
A new generation at each wipe may be barred by rule 23.

The share is not compared with two keepers' hashes, since a first plan has none. The new bundle is read back, and compared with a second read of the host's last bundle.

A replaced machine must know whether to exit or to wait. A host's record is signed and stored in successions, so it cannot gain a field. The mark is the top bit of the serial number, which the order of tenures ignores.
The low bits had to stay random, since recorders take them for the machine's identity.

## When a guess may give up a disk

The log's model check has a fault `Repair`, which empties the third seat and allows an old disk besides.

| Rule | Outcome |
|---|---|
| The service's rules alone: two recorders' hosts answer | A saved entry is lost in 11 steps. A and C commit, A is put back, and the zone rightly waits for C, which the repair then empties. A change could not do that, since it needs a zone that serves. |
| Both survivors have written the third off. This was the first design. | Lost in 13 steps. A and C commit, both write C off before B has that entry, C is emptied, and A is put back. |
| **The same, and both have the same entries** | It holds, in 4.3 million states with the old disk afterwards. That takes eight minutes. |

Real logs never stand level. So the code looks twice, and wants each survivor to have committed all that either had stored. The hosts of the zone check that again before they store the exchange, since the service may have been paused.

The price is that a host whose processes are frozen, while its kernel still accepts connections, is not written off, and so is not repaired until it refuses them.

## Homes with no drivers

The spare gets the homes of wired controllers too. Such a home does not ask for the lead while it lacks a driver. A change would have given it the lead, so `change` now treats its host as it does a faulty host.
A new era still lets it lead until its standby's better note deposes it. [That costs no substitute](outside-check-0.7.md#a-home-with-no-drivers).

## Measured

One run of `lockstep-bench run junctions --controllers 32 --hosts 6 --spares 1 --repair`, on four cores. Every value equalled the reference.

| Phase | Longest saved gap, ms | Falls |
|---|---|---|
| Calm | 50 | 0 |
| The host dies | 90 | 0 |
| It is repaired | 50 | 0 |
| Its machine returns as a spare | 50 | 0 |

An earlier run never printed "repaired", since the service counted a missing driver as a node that does not serve. The tests had lamps and no sensors.

A host in a network namespace of its own was cut off, repaired, and joined again. It was the spare 2 s later, `status` was healthy, and `verify` agreed.

## Open

`a_repair_is_finished_whenever_its_service_or_a_machine_crashes_or_is_put_back` failed in one of two runs with `STRIDE=1`, beside four other tests. After some crashes, the spare waited for its post, and neither crashed nor got that within 60 s.
[The outside check](outside-check-0.7.md#finds) has the likely cause, which is mended.
