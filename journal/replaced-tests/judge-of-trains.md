# Three demands of `scripts/check-trains` that the guide does not make

[An overloaded trial](../bugs/r-checks-under-overload.md) had three trains "missed or merged". We traced each in the drivers' scans.

| Train | The scans | The guide | The judge now |
|---|---|---|---|
| `in0_r14.near` at 18.58 s, and `in0_b0` at 18.68 s | Each lasted 50 ms, and fell into a gap of 103 or 66 ms of the only driver that vouched. The other driver had been dead for 3 s, through three trains. It read these at its second and third scans. | A returning driver counts again after a rest of 100 ms and two round trips. | It excuses a train that only a returning driver saw, if that driver missed a train in its lapse and the input has not rested since. It already took that time from the guide for breaks. |
| `in1_r26.near` at 36.98 s | Each old driver saw one of two trains, with no scan that could tell them apart. No new driver saw both. | It is the fourth row of "What cannot be known". | It had that excuse, but only for exactly one witness of each train, so a move's new drivers defeated it. It now asks that no driver saw both. |

In that record, 3,594 trains are still demanded, where 3,601 were. Of 480 forged records the judge finds 388, where it found 389. It still reports the record's three repeats, which [were the product's](../bugs/s-move-repeats-what-each-old-driver-missed.md).

The product could count a returning driver sooner: one that scans 100 ms after the other's last change has seen all that the other has. That would have saved the second train, and not the first, whose driver had only its untrusted first scan before it.
It is a further rule that needs a further time in the model check, and it matters only if the other driver has a gap as long as a train. It was not built.

## A new host may be heard after `change` has ended

In a later overloaded trial, a train passed at 48.34 s, between two plans. Of the new drivers only the home's saw it, and the standby took over at once because the home was out of touch. The train was latched at 49.45 s, once, and `status` was healthy at 49.70 s.
The judge wanted it within 250 ms of the end of `change`, at 48.52 s, and so found one train missed and one invented. The promise has no deadline. The judge now waits until `status` is healthy, as it does for a host that was absent. The train still needs a pulse of its own, and no break may last longer for it.

A model that did not write these changes has read them. It found two of them wider than this page says, and both have been narrowed.
