# K122: a link showed another area's output of the same name

Found by model-run outside testing of 0.5.0.

## How it showed

One area's `east` became `middle`, and another's `west` became `east`. The reader, not yet changed, showed the second area's value as valid.

## Cause

A link's hash had no area, and a linker took values from any host.

## Fix

The hash has the output's area, and values count only from [a certified host of that area](../who-speaks-for-an-area.md). Moving a linked output to another area now needs a change of its reader too.

## Test

`a_link_does_not_follow_its_outputs_name_to_another_area`
