# Safe values that break an assumption beside readings

## The problem

With `assert a xor b`, and safe values true for `a` and false for `b`, one failed sensor gave the model both or neither, and opposing signals cleared together. The start had
only warned, because such an assertion has no legal safe values. But that is the fact: the proof does not cover a failed sensor. It is now refused, and a contract's `assume` counts too.

## The search

Turning the warning into a refusal was not enough. A finding needs readings that keep every linked assertion, and random readings keep a long chain almost never. On `line` with 640 controllers and
`assert track_N => track_N+1` for each section, `18f93c1f` printed nothing, although any one failed track circuit breaks a link.

| Option | Outcome |
|---|---|
| Judge each assertion alone | Not built. It refuses `assert not (a and b); assert not b;` with `a` safe when true, on readings that cannot occur. |
| Start from any state | Not built. It refuses assertions that hold by an invariant of the model. |
| A bounded model check from tick 0, with a SAT solver | Chosen. Each leaf has a literal for each value, and the clauses come from the reference's own evaluation, so no operation is written twice. Every finding is a real run. |

The solver may substitute any inputs at each of six ticks, so it also finds a breach by the step back to a reading, which no trial made. The random trials stay, and go first: they reach
wide numbers and large cones, at which the solver's budget ends.

Seconds for the whole of `plan` on that railway, in single runs of a debug build on a loaded machine:

| 640 assertions, or 639 | Seconds | Result |
|---|---|---|
| None | 1.0 | |
| `track_N => track_N+1` | 0.6 | refused |
| `track_N or track_N+1 or speed_N > 3` | 2.3 | accepted |
| `occupied_N => aspect_N = Red`, which reads the whole model | 2.4 | accepted |

## What is left

The search is bounded. It misses a breach that needs a state more than six ticks from the start, unless all safe values stand in, or a number that is not beside a constant. The checker's alarm is then the only sign.
