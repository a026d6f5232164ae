# What the random models never had

## Problem

On 640 machines a railway stopped for good, saying that a log lacked inputs that others had used. Nothing was lost. A stage read a sensor,
its racing shadow needed none and ran ahead, and the home's next boot took the count of the mirror that both fill for rows of its own. Three
controllers show it. Hundreds of thousands of simulator seeds had not, although they forced shadow recipes.

## The fix

A mirror's count served two ends. It proved that an earlier boot had made those rows, so their inputs must be in the log. And it let a boot make
them again unpaced, without which a restart stays behind.

| Option | Outcome |
|---|---|
| Never pass the count on to sensors | Not built. It drops a check on old logs, and a home would still make its shadows' rows unpaced, which runs its timers short. |
| Keep two counts, one as proof and one as licence | Not built. Only shadows need the licence without the proof. |
| **A raced mirror proves nothing, and shadows are not paced at all** | Chosen. A shadow saves no stream, and its tether holds it to its home. A home always has a mirror of its own: that tether's. |

The rule that only a boot's first acknowledgement counts is gone with it. It had been [the cure for the same confusion](racing-shadows.md#what-failed), at the wrong depth.

## Why no seed found it

We listed what the runtime treats in a way of its own, and counted plans (`seeds 0 3000 --shapes`). The random models try the language. Nearly
every equation in them reads an input, and they are so small that one core holds a whole cycle. So we wrote a second generator, which draws a
network of controllers first. Each model first draws how common each feature is, often "never", as in swarm testing.

| Plans of 3,000 that have | The language's models | Networks |
|---|---|---|
| a shadow | 306 | 2,464 |
| a race | 16 | 795 |
| a race of over two | 0 | 65 |
| a racing shadow without a sensor of its home's | **0** | 107 |
| a race of wide rows | 0 | 103 |
| a row that takes several exports | 0 | 111 |
| no sensor at all | 0 | 568 |
| over 32 sensors, or over 16 mirrors, on a controller | 1, 10 | 113, 236 |
| over 100 streams, or over 2,048 values of state | 0, 0 | 106, 115 |

Our first networks had only 462 races, since a core still swallowed most of them. Each controller may now carry counters as ballast.
A shape that 3% of plans have is missing from 120 seeds now and then, and any change to the planner shuffles them. So the tests plan 400 networks, and run
the first three of each shape and each recipe.

## What they found

| Fault | How often | Cure |
|---|---|---|
| A shadow held a forwarded value that none of its readers wanted. Its code never loaded it, so a mirror had no reader. That mirror asked for one row a round trip, and forgot rows as it took them, which crashed its controller at any burst, such as a restart's. | 3 of the first 1,000 seeds | The shadow loads it, and the checker refuses a mirror without a reader. |
| The scenario called a run stuck while a recorder was down, from a failed commit that came late. | 1 in about 3,000 | It starts that recorder. |

We looked for a shadow that reads with more delay than its home, and drew none. Grouping never merges such reads.

## What the scenario never did

- **Need a takeover.** Every node came back before progress was judged. `chaos` then found a leader that was never replaced, if it froze during its start.
  Networks with standbys now lose an instance for good, four times, each within a few steps of a restart or a takeover.
- **Judge pace after a stall.** Streams were compared with the clock since time 0, so any stall hid a later burst. Now no stream or input may make up more than its bank.
- **Mix controllers with and without standbys.**

The results of the longer sweeps were not written down.
