# An input that has fallen behind takes no command (open)

Two inputs are on one controller, and no equation joins them. The readers of `x` stall for ten minutes, while `ahead` runs on. Both then tick at the clock's rate, so `x` stays 30,000 ticks behind.
After each command to `ahead`, a command to `x` is refused for ten minutes, and `set` names that cause.

The promise is that of two commands to one controller, the later gets a later tick. `x` reaches that tick only ten minutes later, so every cure gives something up.

| Option | What it costs |
|---|---|
| Order commands only within a region | No equation can see the difference, but the promise is weaker: two printed ticks could no longer be compared. Stored plans also lack the regions. |
| Let `x` catch up | A region would tick faster than its clock, and its timers would run short. |
| Stall `ahead` together with `x` | A fault in one region would drop the lamps of another. |

A second look found no fourth option. The command needs a tick above 30,000 within its time-out, and `x` may take only 50 ticks a second. To queue it for ten minutes would latch it long after its time-out.

We kept the promise. A `change` to a model that joins the two inputs, if only by an `assert`, brings them to one tick, and so ends the wait.

A restore, or a change that goes round a dead controller, begins each region at its own tick. The new plan [is told of the last commands](k16-later-command-earlier-tick.md).

Tests: `an_input_that_has_fallen_behind_takes_a_command_right_after_one_that_no_equation_joins_to_it` is expected to fail.
`a_command_waits_for_the_tick_of_the_last_one_although_its_input_has_fallen_behind` shows what holds.
