//! Evaluates the new model's properties on the state that is carried into it.

use crate::Error;
use carry::Carry;
use reference::{Checkpoint, StartJudge, Verdict};

/// Refuses `carried`, which comes from the old state `last`, if it breaks a property at `tick`. Otherwise gives what
/// was not evaluated, and the assumptions that the inputs break, for which the state is not to blame.
pub(super) fn check(
    judge: Option<&mut StartJudge>,
    (carry, last): (&Carry, &Checkpoint),
    carried: &Checkpoint,
    tick: u64,
) -> Result<Vec<Verdict>, Error> {
    let Some(judge) = judge else { return Ok(Vec::new()) };
    let verdicts = judge.verdicts(carried, tick, &carry.last_inputs(last, carried));
    // A called node's assumption is for its caller to prove.
    let (broken, others): (Vec<_>, _) = verdicts.into_iter().partition(|it| {
        it.is_broken()
            && it.kind.is_some_and(|kind| {
                kind != lustre::PropertyKind::Assumption || !it.instance.is_empty()
            })
    });
    if broken.is_empty() { Ok(others) } else { Err(Error::BreaksProperties(broken)) }
}
