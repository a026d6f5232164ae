# Evaluating the proved properties

## The problem

Properties were skipped like comments. A change carried two set routes into a model in which they conflict, and `verify` and `status` found nothing,
since every stream equalled the reference. `verify` also exited 0 over a broken `assert`, and over values that it had not checked.

Three things had to stay: every model that loads still loads, no plan or stored state changes, and no alarm is false.

## Where properties live

| Option | Outcome |
|---|---|
| As assertions of the one model | Not built. A property's `pre` renumbers the memories, so stored states, plans and carry would all see it. A mistake in a property would refuse a model that runs. |
| A second interpreter for what the properties read | Not built. Properties that read every signal double the checker's work, and each scout needs a second state. |
| A second reading of the same text | Chosen. Each node gets its properties as more assertions, after all its other expressions. A contract becomes a node with no outputs, which its owner calls, so imports, ghosts and clocks needed no new forms. |

The second reading is used only if its running expressions equal the first reading's. A property that fails to check is rolled back with every node that it
caused to be checked. Otherwise `check b(x)` in a node that `b` calls would leave `b` cached as recursive, and its real callers undefined.

Measured with `reference` on `line` (640 controllers, 1,500 ticks), alternately, in a debug build on a loaded machine. The properties were 640 in the main node, and a contract
with a ghost counter and two guarantees in each of 640 calls.

| | CPU seconds | Memory |
|---|---|---|
| No properties | 0.73, 0.70, 0.72 | 42 MB |
| 1,920 properties | 0.81, 0.75, 0.75 | 47 MB |

## A property's own state

Checkpoints address memories by their place in the text, and a reader already passed over addresses that it lacks. So the checker stores the properties' memories in the
same format, under addresses that no text can have, and the floor's base has them with no more code.

Where a state lacks them:

| Option | Why not, or why |
|---|---|
| Start them afresh | `n = 0 -> true` is broken at every change. |
| *Unknown*, like an input that is not committed | An unknown memory holds up every checkpoint, and an unknown verdict is normal at a replay's ragged end, so nobody would be told. |
| Undefined, with a cause of its own | Chosen. It spreads and clears like any undefined value, and the cause is the message. |

**A wrong guess:** that a change of placement keeps its edition, so that only the checkpoint that closes a plan needed repair. Every change begins an edition. The first test on a real cluster
waited a minute for an alarm, while `status` listed the property as not evaluated. A ghost counter would have been lost for good at the first change.

**The first rule was by instance:** a call with the same path, code, properties and state kept its history. Any edit is an edit of the main node, so that rule lost the history of every property there, which is where most are.
An independent test on real processes showed what that cost:

| Change | Outcome under that rule |
|---|---|
| A row frees a lock, beside `true -> (pre lock and not rel => lock)` | The property was evaluated at every tick but the tick of the change. `change` and `verify` exited 0. |
| `green` becomes `true`, beside `Latch(a, rel) => not green` | The property was never evaluated again. Green stood over a set lock, and `verify` exited 0. |

**The rule now is by property.** Two properties with the same name are compared leaf by leaf, down to their node's variables, which go by name. If they are alike, they speak of one saved history, and the new property takes the old
property's memories. `change`, `--rehearse` and the prover's file use that history too, so `change` replays the old model a second time if the new model has assumptions or properties with state.

That rule had been rejected because a row that resets a timer breaks a ghost that mirrors the timer. But the saved history then does break the property, and `change` now says so beforehand. The engineer who means it renames the property.
A call must still have the same state in both models, since its path can pass to another call when an array grows or sections are renumbered. Requiring that all of a property's cone be unedited was dropped, since on a railway that cone is every section.

Two more paths lost that history. With `--keep`, the floor usually came to rest on a change's tick, whose stored state has no such memories, so a checker that started just then had nothing to work them out from. The floor now passes over those ticks.
A resume also added checkpoints without them, and now adds none for such a model. We first missed the loss by the floor, because our probe's property was true whatever its memory held.

What is left: a property with unbounded memory that is new or edited, or is in a call whose state is altered, is listed as not evaluated until that memory clears, which may be never.
Two histories, one that breaks `n = count(x)` and one that keeps it, can end in the same carried state. A property in a variable has none of this, and JKind allows no other.

## What `change` refuses

It first ran one tick, and a second for properties that had no value at the first. A new property that looked back two ticks then passed, and was broken at the third. It now follows all properties for ten ticks on unchanged inputs, and stops where those
inputs break an assumption. The streams wait for those ticks, at about 0.5 ms each for 640 controllers, going by the table above.

A broken `assert` was always blamed on the inputs. But two set routes break `assert not (x and y)` on any inputs. That change passed with a warning, the broken `assert` hid a property, and a prover would have found every property valid in a file with no run at all.
The inputs are now blamed only if they break the assertion from the initial state too, or if the old model would break the same assertion.

## Against the corpus and JKind

Every corpus model that loads has the same streams and state with its properties, and none has a property that cannot be read. On the corpus's inputs 674 properties and assumptions are broken, mostly traps that are false on purpose.
Three have no value at some ticks, all in one model, by an index out of range. JKind 4.6.1 was given 20 s on each of ten of those models. It falsified 253 of the properties that were reported broken,
gave no answer under the same name for the other 387, and proved none of them. Contracts were not compared with Kind 2.

## The file for a prover

Editing the user's text would need a copy of each node for each instance, and a way to start one element of an array equation, or the held outputs of a `condact`. So the file is written from the
reference's scalar rules instead, with types inferred from the operations. It loses the nodes, and so modular proof. For the railway above it has 10 MB and takes 0.44 s.

A test reads the file back, for the corpus and 200 random models, and requires the same streams from ticks 0 and 7.

Tried by hand with JKind 4.6.1 and Z3. Two routes each lock six ticks after they are requested. The old model lets both be set, and the new model interlocks them.

| The new model starts from | Evaluating the carried state | JKind on `not (up and down)` |
|---|---|---|
| its initial state | | valid, k = 7, 0.35 s |
| one route being set | nothing broken | valid, k = 7, 0.32 s |
| both being set, with timers at 3 and 1 | nothing broken | **invalid at step 4**, 0.15 s: `up` clears at step 2 and `down` at step 4, with no input |

The files that `change` itself wrote for a running railway were tried too. With one of two routes set, JKind proved the property. With both set, `change` passed, since neither signal clears until an input changes, and JKind refuted the property at step 2.

The last row is why the file exists: no check of one tick can see it. Kind 2 has not been tried on such a file.

JKind also parsed and type-checked the files of 21 corpus models. On four, Z3 stopped with an error, which in the two that were looked at was a sort mismatch in a function of its own, `fold-rec`.
It does so on some of the corpus's own files too, and JKind's default solver ran all four.

## Scenarios

`lockstep test` refuses a column that is no signal, where a trace passes over it, since a misspelt expectation always passes. Of 63 ways to save one scenario, 48 gave the same result and none was misread.
Fourteen had lost or spoilt a value, and failed. One was refused for a column `Remarks`, which is now a name for notes.
