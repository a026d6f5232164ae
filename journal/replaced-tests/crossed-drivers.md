# Crossed drivers

`trains_that_only_the_standby_can_see_are_latched_once_the_leader_has_a_reading_again` demanded one substitute and three trains, of the very history for which a test that was expected to fail demanded only the three trains.
That test now passes on the unchanged history. The first keeps its demand, with scans that are 85 ms old when the standby's driver writes them, which is too old to [borrow](../bugs/k13-crossed-drivers.md).
