//! Why a change cannot be made as it stands.

use std::fmt;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// A model has a same-tick cycle.
    #[error(transparent)]
    Model(#[from] lustre::Error),
    /// A row of the carry file is wrong.
    #[error("{0}")]
    File(String),
    #[error("{}", Asked(.0))]
    Questions(Vec<Question>),
}

/// A name in the new model, for which the carry file needs a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    pub name: String,
    pub reason: Reason,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reason {
    #[error("has an old name, but is now computed as the old `{0}` was")]
    ActsAs(String),
    #[error("has changed, while `{0}` is now computed as this was")]
    ActedAs(String),
    #[error("has changed, and `{0}` no longer stands for it")]
    WasShownAs(String),
    #[error("would lose the state `{0}`")]
    Loses(String),
    #[error("is new, and may take the place of {0}")]
    MayReplace(String),
    #[error("is new, and its past is read behind a `->` that has already run")]
    Exposed,
    #[error("has a new `pre` of old variables, whose values at that tick are not known")]
    UnknownPast,
    #[error("is held by a call that has gained a clock, and its last value is not known")]
    UnknownHold,
    #[error("would begin with an undefined value of the old model")]
    Undefined,
    #[error("has a new `->`, and nothing shows whether its clocked call has run")]
    MayNotHaveRun,
    #[error("cannot take the value {0}")]
    DoesNotFit(String),
    #[error("could be the old `{}` or `{}`, whose values differ", .0[0], .0[1])]
    EitherOf([String; 2]),
    #[error("needs the old model's last tick, which has not run yet or lacks a reading")]
    NotYetKnown,
    #[error("has another meaning: its old value gives streams that neither model gives")]
    Recoded,
    #[error(
        "may have another meaning: the numbers that it holds and is compared with have changed"
    )]
    Renumbered,
    #[error("may have another meaning: where the old model holds {0}, the new one holds {1}")]
    Translated(String, String),
    #[error(
        "is new, and its `->` would hide a last value that is known, so it may see a false edge"
    )]
    FalseEdge,
    #[error("is new, and may be set by a `->` whose first tick is past, so give it a value")]
    MissesStart,
    #[error("would lose its state to another name's `afresh`, so give that name a value instead")]
    SharesRestart,
    #[error("cannot start afresh without the rest of its equation, so give its state a value")]
    CannotRestart,
    #[error("defines `{0}`, and would not take the value that is given to that")]
    IgnoresValue(String),
    #[error(
        "would free an old lock, as its `->` starts again; give a value to what is new or `afresh` there"
    )]
    HidesLock,
    #[error("is under a `pre` that rows decide only in part, so give it a value")]
    PartlyGiven,
    #[error("may have another meaning: it is both defined and read in another way")]
    Rewritten,
    #[error("is new, but starting it afresh gives streams that neither model gives")]
    StartsOutOfStep,
}

impl Refusal {
    /// With the first question about each name, if there is any.
    pub(crate) fn check(mut questions: Vec<Question>) -> Result<(), Self> {
        questions.sort_by(|a, b| a.name.cmp(&b.name));
        questions.dedup_by(|a, b| a.name == b.name);
        if questions.is_empty() { Ok(()) } else { Err(Self::Questions(questions)) }
    }
}

struct Asked<'a>(&'a [Question]);

impl fmt::Display for Asked<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = trace::counted(self.0.len(), "name");
        writeln!(f, "the state of {names} cannot be carried without a guess:")?;
        for Question { name, reason } in self.0 {
            writeln!(f, "  {name} {reason}")?;
        }
        write!(
            f,
            "Give each a row in a CSV file with the header `signal,from`, and pass that as --carry.\n\
             `from` is a name in the old model (its own keeps what it has), a value, or `afresh`"
        )
    }
}
