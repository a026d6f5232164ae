# H10: an upgrade freed a held lock, or passed a saved value that differed

Found by model-run outside testing of 0.4.0. A lock that the rising edge of a constant had set on 0.3.0 was free after the upgrade, which exited 0. With a
`change` in the run's past, even a saved value that differed passed.

## Cause

An upgrade reads no state: it replays the inputs. 0.4.0 had changed the first value of an unguarded `pre`, and had [decided](../provers-with-inputs.md)
to keep no reading for old releases, since "any text that gives every saved value" seemed enough. It is not, because state can differ for years before an
output shows it. Only the last model's values were compared, too.

## Fix

A stored model names the rules of its release, and is always read by them: `lustre::Rules`. The differences are a dozen conditions in the front end. The first
values of 0.3 needed no evaluator of their own, as they are the constant folder with every variable at zero. An upgrade verifies every model of the run.

Refusing the upgrade was the other way. It would have left the user with a railway that cannot come forward, and the fixes for
[M1](m1-constants-lose-exactness.md) and [M2](m2-comments-and-skipped-text.md) would have done the same to every run of 0.4.0.

Keeping a meaning that may not be the proved one must not be silent. So the text is also read by today's rules, the two checked models are walked side by
side, and `run`, `host`, `bundle --from`, `change` and `verify` name the first line that differs. A `change` to the very same text keeps the old rules, because
going round a dead pair needs the same model. Any edit takes the new ones.

## What an outside check of the fix found

| Fault | Cause | Now |
|---|---|---|
| A lock that a change on 0.3.0 had set was still freed. | We took the first value of a guarded `pre` for never read. 0.3.0's `change` read it. | All are worked out under its rules. |
| A timer of 28 ticks still became 29. | 0.3.0 folded whole expressions, and lost a constant between two calls that feed each other. | `propagate/released.rs` says which operations it knew. |
| Any model with the same outputs so far could replace one that is now refused. | We had kept 0.4.0's way of restating it. | The new words must also give every memory its value. |
| `host` never warned. | It looked for the model in the wrong directory, and we had no test. | The hosts that keep the model warn. |
| `change --verified-with` on the same text kept the old rules. | Only the files were compared. | Another prover or main node counts as an edit. |

## Cost

A run of an earlier release reads its model two or three times at each start, until its text is changed. An upgrade from 0.3.0 with a change in its past replays
its history twice. 0.4.0 cannot read a model that this version has stored.

Not shown: that the old rules are matched in every construct. They were taken from the differences between the releases' sources. No recorded run of 0.2 has a
model that its rules read otherwise.

Tests: `crates/lockstep/tests/meanings.rs`, on runs that the releases' own binaries wrote.
