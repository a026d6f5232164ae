# An outage was missing if its controller died under a paused supervisor

Found by model-run outside testing. 0.5.0 has it too. An outage of 8 s was listed as a standstill and a restart, with no stall.

The woken supervisor found the dead controller's last report, which it had not seen yet, and dated it as of that moment. A report now carries its own time. To date it by its count of triggers would have needed no new field, but a controller that runs 2% slow through a pause of a minute would then get a false stall.

Test: `a_last_report_that_is_found_late_is_a_stall_from_its_own_time`.
