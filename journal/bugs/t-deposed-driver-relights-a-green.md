# A deposed leader's `lockstep field` wrote an old Green over the new leader's Red

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** The leader's host, or only its medium, was paused for 350 ms while a train entered. In 7 of 60 pauses its driver then printed a Green that was about 370 ms old, after the new leader's driver had printed Red. The Green was within the age limit, and lasted until the next line, 20 ms at most.
- **Cause.** The old leader's last tick had been saved, but its receipts came only after the pause, and before word of the takeover. A driver whose lead had lapsed still told its program of each new value.
- **Fix.** While its lead has lapsed, a driver passes over new values without taking them. The cell shows the last eight, so they are told once the lead is known again. The script then saw none in 90 pauses.
- **What we tried first.** Refusing such a value in `Lamp::accept` also gave none, in 120 pauses. But that loses the value for good, and keeps a Red from a Modbus gateway, which already writes nothing but the safe value without the lead.
- **A regression, by a second reading.** A held value could be told when the lead came back within the age limit, after the other host's later ticks. It is now given up once another lead is seen.
- **A wrong guess.** We expected late echoes to feign a lead after a pause of the medium, so that neither fix would help there. Both did.
- **Cost.** Twelve changes and twelve switches had no fall and no missing tick. The lamp's greatest age at a change had a median of 97 ms, against 87 before, in one run each.
- **Test.** `a_value_that_comes_in_a_lapse_is_shown_only_if_the_same_lead_has_lasted` tests only the rule. No test in the project shows the whole: one with real processes would meet the case in one pause of ten, and could fail for the reason below.

## What is left

A driver or a program that is paused between its look at the lead and its write still writes late. Two hosts that share no lock on the lamp cannot rule that out. The value is within the age limit. A Rust program that asks `due` is still given a value that the device lacks, and one that ties streams is told of them at once.
