# New: `change` freed a rewritten lock if another equation had the same one

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** Points and a panel lamp each called `Latch(request, release)`. The points' call became `Lock(request, release, cancel)`, and they were free at K. Nothing was asked, or listed as dropped.
- **Cause.** An old memory was not at risk if any new one behaved as it did, in whatever equation. That excuse is for renames, which change a memory's class but not its behaviour.
- **Fix.** Twins are counted. If fewer new memories continue them than there were, they all count as lost, and new state that reads their inputs is asked about.
- **What failed.** The first fix asked whether the equation itself still read that behaviour. Outside testing got past it with the lock under a `pre`, in an equation that reads the twin too, and with its variable
  inlined or renamed. Counting plain delays as well refused two merged `pre`s beside a new route, in `locks_that_stay_in_their_places_keep_their_state_unaided`.
- **Left as it is.** A twin that is only removed is not asked about, since no state takes its place.

Test: `an_equation_loses_its_lock_although_another_has_the_same`.
