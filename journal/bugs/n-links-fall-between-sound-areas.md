# New: links between sound areas fell for a few ticks

Found by `scripts/check-areas`, with its defaults. The falls were safe, but they put boundary signals to Red.

## How it showed

In one run of ten minutes, links between undisturbed areas were invalid for 116 ticks in all, and at least six signals were Red. Five runs of one minute had one such tick between them. No lamp fell by its own age.

## Causes

Each cause dropped a link in an event that every lamp outlasts. The first gives several ticks, and the others a single tick.

| Cause | How it was found | Fix |
|---|---|---|
| The link's limit was 377 ms, to leave its readers' lamps 123 ms. But those lamps read the link through a `pre`, and so never take over its oldest time. That time has crossed the boundary twice. | We stopped all processes of a trial for 80 to 130 ms. The boundary's values went from 150 to 376 ms old, and its links fell. | [Each of the two times has its own limit](../../docs/internals/links.md#the-two-age-limits), which makes this one 500 ms. |
| A linker saw only the last 8 ticks of an output, and sent the last 16. A pause of 160 ms was therefore a lapse, though the value was still young. | By reading, and then in the simulator. | A linked output has a cell with its last 28 ticks, and a linker sends as many. |
| A linker passed over undated ticks after a gap, in case they were of an abandoned history. Beside an instance that had led before, those were the new leader's replay. So each takeover but an instance's first could be a lapse. | One invalid tick in a real trial lay at a takeover. In the simulator, four takeovers in turn gave three. | Only the linker that hears a value applies that rule. |

The linker was also the only process on a value's path with no real-time priority on a small machine. It now has a driver's. That was not measured.

Our first guess, too little slack, was right in kind but missed that the limit was wrong. The failed run kept no times, so its own falls cannot be assigned to a cause.

## Options

| For the missed ticks | Verdict |
|---|---|
| More values in every output cell | Every controller with a lamp would pay at each tick. |
| The output cell says since when the value has been the same | It does nothing for a value that changes, such as a safety code. |
| **A cell for each linked output** | Chosen. Only controllers with links pay. |

## Measured

The same trial of ten minutes, with the first two fixes, had no fallen tick and no needless Red. Its boundary lamps reached ages of 430, 421 and 389 ms in three different seconds, each past the old limit.

All three were in the run's last 20 s. Ages also crept up in small trials with a drift of 1,000 ppm: a lamp far from any link went from 62 to 100 ms in three minutes. Those trials shared a loaded machine, and the
cause was not traced. Windows that fill would explain it, and `plan` allows for those. No run of over ten minutes has been made.

## Tests

These simulations failed before: `readings_from_behind_a_pre_drop_a_link_only_at_their_own_limit`, `a_link_rides_through_any_pause_of_its_linkers_or_its_network_that_its_value_outlasts` and
`a_link_rides_through_a_takeover_by_an_instance_that_has_led_before`. The last passes 200 seeds.
