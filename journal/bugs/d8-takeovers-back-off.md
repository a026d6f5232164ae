# D8: takeovers backed off for minutes

Found by model-run outside testing of 0.4.0.

With one host dead, each new era stopped its controllers four times as long as the one before, if the eras came within a second
of beats of each other.

An era's epoch has the form of a home's. So each era counted as a change of leader, and the election of the standby as another. Each
doubled the time-out, although the home had never run.

A change to an era's own epoch, or from it, now deposes nobody. A home that does start asks for an epoch of its own first, so
one that is slow still gets ever longer. To excuse every leader that never beat could have deposed such a home for ever. It costs nothing.

`eras_in_quick_succession_do_not_slow_a_standby_whose_home_is_dead`, in `quorum`, runs with the rule and without. Its first form
opened each era by restarting two recorders, and showed nothing: a recorder that restarts forgets its back-off.

## The forgotten takeover

This was known as K22, from `seeds 740588 --images --standby` in the simulator. A standby was elected and announced its epoch. Then the home and all three recorders went back by up to 150 ms with their
memory. The home led again under a lower epoch, its neighbours went on routing to the standby, and no node saw anything wrong.

Each instance tells the recorders the highest promise that it knows of, and they follow that. But it took that from their latest statuses, so it forgot along with them. It now keeps the highest that it has ever
seen, or that its claim names after a restart. The recorders so depose the home again. If the standby had committed anything, they lack that, and the zone is named as after any such restore.

Having the standby take its announcement back failed on paper: it would have hidden a loss of saved ticks.

It costs nothing. What is left is a standby that also dies in that moment, and comes back with no claim of that epoch. Nobody then knows of the takeover but the neighbours, who do not answer the home. By reading, the standby then takes over as from any leader that is cut off from its neighbours. We did not test that.

`recorders_that_have_forgotten_a_takeover_are_told_of_it`, in `quorum`, runs with the rule and without. The seed is in `sim/tests/seeds.rs`.

A sweep of 12,000 more seeds with images then stalled once, with a standby that waited for rows which its neighbours had. By reading, they kept to a home whose announcement had gone back, since they watched only the other
instance's cell. They now watch both, for another reason. The seed, 813072 with `--images --standby`, passes since then, but its run has changed too, so the cause is not confirmed.
