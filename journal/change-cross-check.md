# A second machine works out each change

## Problem

Two channels in each controller do not help if both are given the same wrong program or first state. `change` makes both on one machine, and `verify` takes the carried state as given. With the comparison
switched off, the tests `a_wrong_plan_is_not_handed_over` and `a_wrong_state_is_not_handed_over` fail.

## Options

| Option | Verdict |
|---|---|
| Compute twice in `change` | A processor or a page of code that is wrong twice passes. |
| Send the plan, and run the plan checker on a host | Cheaper than planning, but the wiring and the shares are made after that checker has run. |
| A host plans and carries again from the user's words | Chosen. It compares the very bytes that are staged, and runs the same code. |
| Two or three hosts do so, and the first answer counts | It would spare an attempt when a host dies at K, and could name the faulty machine. But planning a large model could then exhaust the memory of a whole quorum at once. Not built. |
| Check afterwards, in the checker | The wrong values would have reached lamps by then. |

## Cost

`scripts/bench-change junctions 20` gives the longest gap at each of three changes. These are three seeds, in an optimised debug build, on 32 cores with a load of 100 to 240. They bound the cost only roughly.

| Gap in ms: median (worst) | No cross-check | Cross-check | With prompt reads |
|---|---|---|---|
| In turn | 257 (296) | 324 (919) | |
| Side by side | 329 (435) | 328 (380) | 320 (415) |

Recorders answered a host's reads at idle priority, which suits the checker. We took that for the cause of the first row, and short reads now have normal priority. The second row shows neither the cost nor a gain, so the first may have been
the load. Prompt reads stay, because an idle thread would wait behind every controller on a one-core host. That is argued. Nothing was measured on 640 controllers or on separate machines.

## What failed

- **A hung recorder made every attempt late.** A host waits 5 s before it asks the next recorder, and the cross-checker opened a fresh connection during the hold. It now first asks which recorders answer.
- **We first chose the third seat's host**, since the first also runs the checker. A change then needed that host throughout the hold, and lost an attempt if it hung. That is true of any choice, but the first seat's host already has the recorders decide.
- **The planner used the C library's `exp` and `ln`**, whose last bit may differ between machines. It now uses `libm`. We saw no difference. Hosts with one thread made the same plans as `change` with 32, at four changes of a `mesh` of 48 controllers.
- **Idle priority starved a change on a busy machine.** A run of 12 controllers shared one core with three busy loops. `change` planned in 0.9 s, and then took 30, 39 and 32 s in all. On its own machine it has just planned at the normal priority, so
  the cross-checker now does so too. The same changes then took 6.7, 6.0 and 5.1 s, though the rest of the machine had another load. On any other machine the cross-checker still yields, so a host with no idle time makes a change slow. `change` names the host that it waits for.
- **A change straight after another lost its first attempt**, 8 times of 8. A second after a switch, the host ended the old plan's processes, and had listed the new plan's checker and cross-checker among them.
