# Regression: a salvage of sound disks dropped saved ticks

Found by model-run outside testing of the fix for [K112](k112-salvage-plays-old-readings.md). No release had it.

## How it showed

A line with `--ride 64` was stopped while its last controller was paused. Every disk was sound, yet `backup --salvage` lacked 738 of the 2,070 values of a plain backup. It did warn.

## Cause

The salvage took any lead of over 25 ticks between two zones for a sign of old disks. A plan's own lead may be far more.

## Fix

The audit already says whether linked zones are of one moment. Before it cuts for a lead, the salvage now runs that audit on copies of the disks. It spares a region if all its columns pass, and end about where
the audit has them. The ends matter, since a salvage may read past two old disks, or stop at a lost volume. That opens each store once more, and only if there is such a lead.

A bound from the plan's buffers was considered and not built. Disks that are old by less than their sum would pass it, and the restored railway would play old readings for that long.

## What is left

Nothing tells a rightful lead from a loss if the audit fails, or if what is salvaged is itself a backup. The region is then still cut, with a warning, and `export --salvage` has the ticks that are left out.

## Test

The outside script holds. The project has no test of this fix yet: the one that we wrote never got its sensor to lead, and so never reached the salvage.
