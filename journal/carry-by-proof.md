# Carry by proof, and ask about the rest

## Problem

[The earlier design](carried-state.md) paired state by name and form, and accepted any edit that none of eight heuristics objected to. Each round of testing found another edit that freed a lock
or misread a value: 29 accounts in `bugs/`. The last two could not be closed by a ninth rule. A lock that moves between two delays has the form of a new section of a line, and two constructors that change places
while each test of them is edited leave no sign in the text. The heuristics also refused sound edits, such as a much shorter timer before a lock. Two texts do not say what an edit meant.

## Options

| Option | Verdict |
|---|---|
| A ninth and a tenth heuristic | An unknown edit still fails unsafely. |
| Ask about all state at every change | Safe, but a rename of one node would list every name, and engineers would learn to confirm unread. |
| Carry what bisimulation proves, and ask about the rest, one row for each name | One edited timer in `junctions` with 3,200 blocks gives 3,693 rows, since a safety code links everything. |
| The same, with groups that list their names | Chosen. That edit takes 6 confirmations: one for the 640 edited timers, and one for each of five nodes downstream. |
| Prove more with an SMT solver | It would spare the rows for De Morgan's law or a moved `pre`. It puts a solver and its time-outs into `change`, and helps with no real edit of logic. Not built. |
| Keep the random trial as an extra refusal | It can only refuse what an engineer has already confirmed. Deleted; `--rehearse` and the prover do that job on real inputs and on all inputs. |

## Numbers

`CARRY_SEEDS=10000` makes two changes of one to three random edits for each seed, gives random values to all state that needs a row, and follows each change for 25 ticks. No memory that was carried with no row ever
differed from its twin. 265,169 of them stood beside state that was not proved.

With `CARRY_SEEDS=3000`:

| Edits | Refused by the heuristics | Need a file now | A suggestion is wrong |
|---|---|---|---|
| One rename, reordering, extraction, inlining, new constructor or wider range | 0 of 6,000 | 0.2% | |
| Eight of those at once | 0.3% | 2.0% | |
| Swapped names, recodings, moved `pre`s and rewritten logic | 11.6% | 58.6% | not measured |
| One edit of the meaning | 9.9% | not counted | 0.3% |
| The same, among three ordinary edits | 13.6% | not counted | 2.7% |

The first two rows leave out drafts that only drop state, after the inlining of something that nothing read. Of what is left, the cases that we read were reordered enums whose constructors are compared only with each other,
so that no variable shows their type. A suggestion counts as wrong if the streams differ from those of an interpreter that knows what each edit did. So suggestions are good, and are no substitute for reading.

## What failed, and wrong guesses

- **A proof alone is not enough.** `ready = Count(1) > 2`, added beside `up = Count(1)`, provably equals the old count, and would start expired. Two locks whose arguments change places provably swap. Both had been bugs.
  So state with another place in the text goes over by itself only if every stream that reads it is unchanged. That rule only ever adds a row.
- **The old classes were no proof.** They ignored present values, although an earlier change can part two memories of one class. They took two new inputs from one old input to stay equal.
- **Initial values in the classes.** Two unguarded `pre`s can differ only in their initial values, which made a pure rename ambiguous in 2 of 150 random models. Putting the initial value into every class mended that,
  and broke extracting a `pre` from under its `->`. Initial values now only break ties.
- **Folding constants across regrouped sums** was our guess at that second failure. It changed no count, and was taken out.
- **`afresh` was first refused whenever its `->` covered any old state.** That refused `up = 3 -> pre up + n`. Only state on a loop through that `->` can be lost by it.
- **Paths as `replay` has them** count an array's calls from the last, so `y/Latch()/q` names another lock once the array grows. The file has `y[1]/q`.
- **A restart gives a `pre` the first constructor of its enum**, so reordering that enum changed its class, although a `->` hides that value. Seeing through that took eight edits at once from 3.4% to 2.0%.

## Decisions

- A new input alone needs no row, since it is no memory and starts as in a new run. It needs one if another input is dropped, or if the old model computed a variable of its name. We missed that case at first: `blocked` was true, became an input, began false, and cleared a signal with no row.
- A draft's cells hold no present values, except where no other answer can be carried out. They would be stale by K.
- There is no option that confirms a draft. `--rehearse` takes an unconfirmed draft, because that is how an engineer judges it.
- The hashes have a prefix, so that no spreadsheet takes one for a number.
- A broken `assert` at K refuses a change only if [the state is to blame](properties.md#what-change-refuses), and not the inputs. A change of placement is never refused for a property, since it may be the way out of a stall.

## Checked before 0.5.0

A model that wrote none of this code tried it on a running railway with two locks, both set.

| Step | Result |
|---|---|
| Rename the node and its state | Carried by proof, with no file. |
| Interlock the two locks, with a property that says so | Exit 2 with a draft of three rows, exit 2 for the unconfirmed draft, and exit 2 for the confirmed draft, naming the property and the tick. The old plan went on. |
| `--rehearse` of that change | Exit 1, with the name and the tick. |
| The same property in the old model | `reference`, `test` and `verify` exit 1, and `status` has the alarm. |
| `model --at 0`, and a change back to it | The same bytes as the first model, and an ordinary change. |
| `CARRY_SEEDS=10000` | No memory differed. 264,750 were proved beside memories that were not. |

The three outside scripts hold too: a change that breaks a property, a property that is ignored, and a change that reports tick 0.
