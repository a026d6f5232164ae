# W2: at a resume, a refused driver took an input from its owner

Found by model-run outside testing of 0.4.0.

## How it showed

One driver reported a train standing on a track. A second said that it was clear, and was refused. After some resumes the second had the
input, and the occupied track was committed as clear. Pausing the owner across the resume made it certain.

## Cause

Ownership was a lock on the catalogue. Each start replaces that file, so all drivers claimed afresh, and the quickest won.

## Fix

Inputs are locked in `field.lock`, which no start replaces. The host appends each new name to it, and the line is the byte to lock. A driver
that was given no `--instance` locks both instances' bytes, so a change that turns its machine's home into a standby opens no race either.

| Also thought of | Why not |
|---|---|
| A claimant also tries the lock in the old catalogue | A driver that starts after the resume never had that file. |
| A hash of the name as the byte | The kernel keeps locks in a list and joins only neighbours, so claiming n inputs would take n squared steps. |

## Cost

One more open file for each driver. If the file is deleted or put
back, the drivers race once more at the next start.

## Test

`an_input_stays_its_owners_however_late_that_joins_a_start` in `crates/lockstep/tests/field/owners.rs`.
