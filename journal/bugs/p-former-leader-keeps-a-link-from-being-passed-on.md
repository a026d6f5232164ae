# A former leader's linker kept a link from being passed on

Found by model-run outside testing. With the reader's host cut off from the output's standby, 4 of 12 switches dropped the link for up to half a second.

The former leader's linker went on answering with its last tick, and each answer counted as word from the output. So the reader never asked its standby's linker. Only a new tick counts now. The cost is that a reader also asks its standby while the output is truly stalled.

Test: `a_link_is_passed_on_although_its_former_leaders_linker_still_answers`.
