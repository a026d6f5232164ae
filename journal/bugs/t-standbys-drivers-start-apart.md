# Open: the leader's lamp blinks when the standby's drivers start apart

Found by model-run outside testing. `4187ddea` has it too.

- **How it shows.** Each host of a pair has two gateways, for two devices. The standby's host is started again, and then its gateways, 0.8, 1.5 or 4 s apart. The leader's Green fell for about 10 ms in 12 of 12 such starts, and in 0 of 8 with gaps of 0 and 0.5 s.
  It held in 4 of 4 restarts of the gateways alone, since the instance then still counts the ended driver's seat.
- **Cause.** `Pulses::alike` compares one sum over all of a controller's drivers. Until the second has started the sums differ, so the first cannot know that the leader has written its lamp. It writes the safe value after 200 ms and the age limit.
- **Why it is open.** No fix was tried. A digest for each driver changes the protocol. A longer wait would leave a Green that an earlier driver of this host has left lit for longer.
- **Test.** `a_standbys_first_driver_leaves_the_leaders_lamp_alone_until_its_second_has_started` in `crates/core/protocol/src/field/pulse.rs` is expected to fail.
