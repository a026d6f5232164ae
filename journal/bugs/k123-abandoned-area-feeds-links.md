# K123: the old machines of a restored area fed its links again

Found by model-run outside testing of 0.5.0.

## How it showed

An area was restored onto new machines, and the old ones rebooted. Their "clear" replaced a real train at the neighbour, with `status` healthy.

## Cause

Every holder of the railway's key was believed, and the highest tick won. An abandoned history is usually ahead of the restored one.

## Fix

Each `bundle` of an area is [a signed, numbered incarnation](../who-speaks-for-an-area.md). A linker believes only the latest that it knows, stores that, and passes it on. It raises `abandoned_area` if it hears an earlier one.

The number is part of each link's hash. So a standby that still believes the old machines cannot pass their values on to a home that knows better, and the linker's rules needed no change.

Two deployments that 0.5.0 made have no numbers. We first kept whichever was heard first, and model-run outside testing booted the abandoned one first. We then believed such an area only from an address in the reader's plan, which still let the old machines in. Now [only a plan can vouch for it](../declared-meanings.md#data-of-050).

## Cost

Going back to the old machines takes another restore.

## Tests

`the_old_machines_of_a_restored_area_feed_no_link_even_after_its_reader_has_restarted`, and `an_abandoned_incarnation_is_reported_and_stays_shut_out_through_a_restart`
