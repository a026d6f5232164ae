# A client that resumed `changes=true` got a change that never happened

Found by model-run outside testing of 0.5.0. The relay began with no last value, so it sent the tick after the event's id whatever its value. The watch reads the client's last ticks again in any case, and now gives the relay the last of them.
An id that is a bare tick covers no value, so its first value is still sent.

Test: `a_client_that_asks_for_changes_again_is_not_sent_the_value_that_it_has`.
