# New: `change` exited 0 with no word, while a host had no room to switch

Found by model-run outside testing, with 16 KiB free on a host that had no standby. Its streams stood until room was made.

The opening and the past are written after the decision, and Stage had set no room aside for them. `change` also dropped the hosts' answers to Switch.

Stage now fills a file with no name, which the host closes just before it switches. Without that room it fails at Stage, and the old plan goes on if it needs that host. The size is an estimate: 64 KiB, and
that of both plans' shares, models, openings and pasts. Another writer may also take the room in between. So `change` now names each host that refuses to switch, with the cause, or is silent.
At first it named every host that gave no answer, but one that switches often just hangs up.

Test: `a_host_that_stages_a_plan_has_the_room_to_switch_to_it`, in `lockstep/tests/service/files/little_room.rs`. The warning has no test.
