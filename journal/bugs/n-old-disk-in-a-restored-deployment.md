# New: a restored deployment did not repair a disk from after its backup

Found by reading, and then shown on real hosts. A deployment was backed up, changed, and restored with `bundle --from`. One host then got its old data back, or only its old disk. Its recorder
exited again and again with `is from another run`, so the zone stayed on two disks. Nothing was lost, and `status` said that it was down.

A host [sets aside](d3-data-from-an-undone-change.md) a disk of a plan that it has never had only if the disk's stamp names the host's own first plan. A restored deployment has a new first plan.

It now also does so if the stamp's first plan is among those that it went on from. As before, the zone's two other disks must bear that out, and nothing is deleted. It does not do so before `begin`:
if all three hosts start over their old data, none could bear another out, and `begin` gives each a new store anyway. So a host that gets both old data and a fresh copy of its bundle needs a second start.

These did not show the fault: a first start over old data on one host or on all three, an old disk with no change after the backup, and an old disk in a restored run on one machine.
A backup that is copied over a run's own files is refused.

Test: `lockstep/tests/service/files/restored.rs`.
