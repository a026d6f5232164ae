//! Why a change cannot be made as it stands.

use crate::Draft;
use std::fmt::Write;

/// How many names a message lists.
const LISTED: usize = 20;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// A model has a same-tick cycle.
    #[error(transparent)]
    Model(#[from] lustre::Error),
    /// The migration file is wrong.
    #[error("{0}")]
    File(String),
    #[error("some state is not proved to be the same in both models, and has no confirmed row")]
    Unconfirmed(Draft),
    /// Names of the new model that cannot begin as their rows, or the proof, would have it.
    #[error("{}", list(.0))]
    Obstacles(Vec<(String, Obstacle)>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("cannot take the value {0}")]
    DoesNotFit(String),
    #[error("would begin with an undefined value")]
    Undefined,
    #[error("needs a value of the last tick that is not known")]
    Unknown,
    #[error("cannot be computed, since its equation reads a new input, or state that is not kept")]
    Incomputable,
    #[error("needs a value of a call with a clock, which may have been idle at the last tick")]
    Clocked,
    #[error("cannot start afresh behind a `->` that has had its first tick")]
    ArrowHasStarted,
    #[error("cannot start afresh, since its `->` would also hide `{0}`")]
    WouldHide(String),
    #[error("was proved the same from a state that this history has not come from")]
    OtherHistory,
}

fn list(obstacles: &[(String, Obstacle)]) -> String {
    let mut text = format!("{} cannot be carried:\n", trace::counted(obstacles.len(), "name"));
    for (name, obstacle) in obstacles.iter().take(LISTED) {
        _ = writeln!(text, "  {name} {obstacle}");
    }
    if obstacles.len() > LISTED {
        _ = writeln!(text, "  and {} more", obstacles.len() - LISTED);
    }
    text + "Give each a value in the migration file"
}
