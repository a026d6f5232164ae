//! Whose reading counts where the provers differ, or where releases of lockstep do.

use crate::Span;
use crate::diagnostic::{self, Failure};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// A tool that verifies Lustre. Runs store it by position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Prover {
    Kind2V2,
    Kind2V3,
    JKind,
    Kind2V4,
}

impl Prover {
    pub const ALL: [Prover; 4] = [Prover::Kind2V2, Prover::Kind2V3, Prover::Kind2V4, Prover::JKind];

    /// As `--verified-with` takes it.
    pub fn name(self) -> &'static str {
        match self {
            Prover::Kind2V2 => "kind2-2",
            Prover::Kind2V3 => "kind2-3",
            Prover::Kind2V4 => "kind2-4",
            Prover::JKind => "jkind",
        }
    }
}

impl FromStr for Prover {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = Prover::ALL.into_iter().find(|prover| prover.name() == name);
        found.ok_or_else(|| format!(
            "lockstep follows only {}. If another prover or version verified the model, do not name one of these, \
            which may give it other values. Leave the option out, and rewrite whatever is then refused",
            Prover::ALL.map(Prover::name).join(", ")
        ))
    }
}

/// The release by whose rules a text is read. A stored model keeps those with which it began, since
/// its saved values and its state follow them. Runs store it by position, so a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// As [`Rules::V03`], but every `pre` starts at its type's zero, and no real is exact.
    V02,
    /// As [`Rules::V04`], but a `pre` starts as if every variable were zero, an ascription is no call,
    /// and what a prover misreads is not refused.
    V03,
    /// An update or a `pre` is never constant, Kind 2's marks count for JKind too, and what is skipped
    /// runs to the next `;`, whatever is in between.
    V04,
    /// Generics, bit slices and all that Kind 2 v4 added are unsupported, so what needs them has no state.
    V06,
    #[default]
    Current,
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Rules::V02 => "lockstep 0.2",
            Rules::V03 => "lockstep 0.3",
            Rules::V04 => "lockstep 0.4.0",
            Rules::V06 => "lockstep 0.6",
            Rules::Current => "this version",
        })
    }
}

/// All that decides what a text means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dialect {
    pub reading: Reading,
    pub rules: Rules,
}

impl From<Reading> for Dialect {
    fn from(reading: Reading) -> Self {
        Dialect { reading, rules: Rules::Current }
    }
}

/// How a model's text is read. Runs store it by position, so a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reading {
    /// What all the provers read alike. Anything else is refused.
    #[default]
    Agreed,
    Of(Prover),
}

impl Reading {
    pub(crate) fn is_kind2(self) -> bool {
        matches!(self, Reading::Of(Prover::Kind2V2 | Prover::Kind2V3 | Prover::Kind2V4))
    }

    pub(crate) const KIND2_V4: Reading = Reading::Of(Prover::Kind2V4);

    /// Fails unless the prover may be the only one that has this construct.
    pub(crate) fn admit_v4(
        self,
        rules: Rules,
        span: Span,
        construct: &str,
    ) -> diagnostic::Result<()> {
        match (rules, self) {
            (Rules::Current, Reading::Agreed | Reading::KIND2_V4) => Ok(()),
            (Rules::Current, _) => Err(Failure::unsupported(span, construct)
                .help(format!("only Kind 2 v4 has this, and the model is read {self}"))),
            _ => Err(Failure::unsupported(span, construct)),
        }
    }
}

impl From<Option<Prover>> for Reading {
    fn from(prover: Option<Prover>) -> Self {
        prover.map_or(Reading::Agreed, Reading::Of)
    }
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Reading::Agreed => f.write_str("without --verified-with"),
            Reading::Of(prover) => write!(f, "with --verified-with {}", prover.name()),
        }
    }
}
