# Which old memory is a new one?

## Problem

Release 0.3 named a memory by its equation's first variable and by three of the variables under its `pre`, and numbered what was still alike. Swapping
the operands of `Latch(cmd = Main, rel) and not Latch(cmd = Branch, rel)` swapped the locks. A second `pre lock` renamed the first, and reset it.
Nothing was ever refused.

A test now edits random programs as trees, and has an interpreter of its own that keeps state by each `pre`'s identity. Under the old
names, two ordinary edits in a row gave a wrong value in 595 of 3,000 programs.

## Options

| Match by | Fault |
|---|---|
| A better name: the call and the whole expression | A rename, an extracted node or an inlined one loses every lock in it. Refusing those is safe, but users would learn to answer without reading. |
| Behaviour alone (bisimulation) | Certain, and blind after any real edit. In the generated railways a safety code links everything, so one changed timer leaves no twin anywhere downstream. |
| Replaying all history in the new model | Gives the state that the proof covers, but costs hours for each year, has nothing for a new input, and is not the state that the track was shown. |
| Bisimulation with paired variables as atoms, checked against bisimulation without them | Chosen. |

One partition refinement serves both. Hashing each graph until nothing changes would take one pass for each hop of the longest chain, 640 in a line.
So a signature is a sum of one hash an operand, and only terms whose operand has moved are looked at again. A delay line of 100,000 renamed
variables takes 1.4 s.

## What each part gains

3,000 programs for each cell: those with a wrong value, and those with a refusal. The first three columns make two changes in a row, and keep the meaning.
"Tricky" swaps names, inverts or offsets a variable, moves a `pre`, or rewrites logic. "Mixed" is one change of meaning among three ordinary edits.

| | One ordinary edit | Eight at once | Tricky | Mixed |
|---|---|---|---|---|
| 0.3's names | 595 wrong | 1,817 wrong | 736 wrong | 742 wrong |
| All of it | 0 wrong, 1 refused | 0, 14 | 0, 267 | 0, 173 |
| Without the trial | 0, 1 | 0, 14 | **56**, 166 | 0, 167 |
| Without refusing lost state | 0, 0 | 0, 6 | 0, 194 | **11**, 37 |
| Without putting behaviour first for unchanged streams | 0, 3 | 0, 19 | 0, 392 | 0, 174 |
| Without refusing where names and behaviour disagree | 0, 1 | 0, 14 | 0, 266 | 0, 171 |

The last row gains nothing here, as the trial catches the same edits when they keep the meaning. It stays for swapped arguments beside a real change,
where the trial sees only an intended difference. Written cases cover that.

## The trial

`LOCKED = 1` to `LOCKED = 2` and `LIMIT = 10` to `LIMIT = 15` are the same edit to any rule about form: one constant, in a variable's definition and in its
reader. The first must be refused, and the second must not be. We tried three such rules on paper:

- Refuse every variable under a `pre` whose definition has changed. That is every edit to a lock, and every timer.
- Refuse it only if all its readers have changed too. That is still every saturating timer.
- Exempt edits of constants. That lets a renumbered code and a new unit through.

What differs is that the recoded model gives the same streams. So both are run on random inputs, and the change is tried on them. This can only add
refusals, and each has a witness. The first version kept every run in memory, which took 2.3 GB for 50,000 locks, and gave a large model 32 ticks a run. It now
draws the inputs twice. When one timer of a railway went from ticks to milliseconds, it found 634 of the 640 sections, so a finding now counts for the same `pre` in every call.

## Choices that could have gone the other way

- **A redefined variable keeps its past.** After `t = a` becomes `t = not a`, `pre t` could be worked out from the new definition. But a stream's past is
  what was saved, and a lock's cannot be worked out, so one rule serves all. The variable is listed.
- **A new name and a new number are a new call.** Pairing calls by their arguments apart from constants would hand `l3 = Latch(cmd = 3)` to
  `l4 = Latch(cmd = 4)`. Numbers are ignored only within one equation, for a call that is alone of its shape. Constructors never are.
- **A renamed input is refused.** No form tells a new name from another sensor, and a `set` value is at stake. One row answers it, or one prefix.
- **New state is not refused for being new.** That would be the one exact rule, and would refuse every grown array and every added timer.
- **An undefined value is carried**, unless it has ended a stream and the edit touches it. 0.3 restarted its whole equation, which reset a lock beside a
  harmless `pre (x div y)`.

## What the random edits found

All of these passed the written cases.

| Fault | First seen within |
|---|---|
| A renamed stream counted as new, so its `->` took the left side at K. | 300 programs |
| A changed `condact` counted as a replaced delay, which excused the loss of a call in its equation. | 400 |
| An edited `restart` changed the class of each nested `pre` in its call, which was then worked out under the new condition. | 5,000 |
| `if c then 1 else 0` was simplified to `c` although 1 and 0 were constructors, so reordering an enum was refused. | 800 |
| A lock counted as kept because an edge detector remembered its output. Its rewritten self then started afresh. | 20,000 |
| A later fix worked a `pre` out from its variables in preference to its twin, even where their names had changed places. The trial missed it, as it passed over undefined values. | 20,000 |

The fifth is the one to remember: that a value goes somewhere does not mean that its equation keeps it.

## Checkpoints

Storing every variable at K - 1 would be 148,000 values where there are 17,834 memories. The memories of one tick earlier and one row of inputs give the
same, and the interpreter has both at hand. A hash of each memory's name would make it readable by later releases, at 8 bytes a memory that do not compress.
Offsets in the text, stored once for each node, do that for less.

## Safe values and assertions

Evaluating each `assert` on the safe values finds `not (a and b)` with both true, and misses it when only `a` has a safe value. So the assertions are run
twice, on readings and on substitutes, and a finding needs the first run to be sound. Refusing also where only some inputs are substituted would leave no legal safe
values for two complementary contacts, `a xor b`. That was a warning, and is [now refused](safe-values-and-assumptions.md).
