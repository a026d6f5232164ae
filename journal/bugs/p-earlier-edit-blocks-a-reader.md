# A neighbour's earlier edit made `change` refuse a sound edit

Found by model-run outside testing, as a regression of the guard of K121. The guard compared with the railway's text as of this area's last change, so an edit that the output's area had taken long ago counted as part of this one.
It now reads each area's model from `bundles`, and compares each end of a link with what that end runs.

Test: `an_edit_that_the_outputs_area_has_taken_long_ago_does_not_hold_up_its_reader`.
