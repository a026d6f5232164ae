# A deployment of two hosts lost its checks when one died

Found by model-run outside testing, as a regression of [the second host's endorsement](../endorsed-checkpoints.md). With the only other host dead, no checkpoint was stored, `--keep` stood still, and `unchecked` was raised.

A host with two of a zone's recorders can outvote the other host in any case, so it is outside the promise of one faulty machine. A second process on it now seconds, but only while the other host gives no opinion.

Test: `a_host_with_two_recorders_goes_on_storing_checkpoints_while_the_only_other_host_is_dead`.
