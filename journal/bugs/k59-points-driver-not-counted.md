# K59: The driver of a point machine counted for nothing

Found by model-run outside testing. `switch` handed the points to a host whose gateway was dead, with `status` healthy.

## Cause

A driver counted only for streams with a safe value.

## Fix

It counts for every stream that it has wired, too.

## Test

The same as for [K58](k58-held-output-never-written.md).
