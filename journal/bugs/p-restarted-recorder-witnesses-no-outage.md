# An outage of 11.6 s was listed as 1.4 s, since the last recorder had restarted

Found by model-run outside testing. 0.5.0 omits that outage altogether. A host noted its dead neighbours' streams only on the word of a serving recorder, and one that restarts alone does not serve.
With none serving, the host now goes by what its recorder's disk has, and notes the stall as doubtful.

Test: `an_outage_is_seen_by_a_host_whose_recorder_has_restarted_in_it`.
