# K149: an older client bundle called a railway healthy while a newer area was dead

Found by model-run outside testing of 0.5.0. A desk had a copy of the client bundle from before an area was added.

## Cause

A railway's areas were just the folders of the bundle, although the plans in those folders named the new area in their links.

## Fix

`status` and the console list such an area as unknown. `events`, `stop` and `upgrade` made the same mistake, and now exit 1 once they have done the areas that they know. An added area that has no link to any known area is still unseen, since no plan names it.

## Test

`a_bundle_that_lacks_a_linked_area_says_so`
