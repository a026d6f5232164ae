# K80 and K89: trunks went by where outputs had been at the reader's last change

Found by model-run outside testing of 0.5.0.

## How it showed

After a change put two linked outputs on one controller, their valid links showed pairs that never were, at 250 of 250 ticks. After the reverse move, a short reboot left a link down for good.

## Cause

The reader's plan had a copy of a fact that the other area owns: which controller has an output.

## Fix

Each link's values name their controller, and the reader groups its links by that at each step. The copy in the catalogue is gone. That adds up to ten bytes for each link in a cell.

## Test

`links_show_one_tick_for_just_as_long_as_their_outputs_share_a_controller`
