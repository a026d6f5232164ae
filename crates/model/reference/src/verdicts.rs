//! What became of a model's assertions and properties over some ticks.

use crate::{Fault, Interpreter, Step, Undefined};
use lustre::{Model, PropertyKind, Span};
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::fmt;

/// An assertion or property that is not known to hold at a tick, for another reason than a missing input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unmet {
    pub span: Span,
    /// The first instance in which that is so, as a position in `Model::instances`.
    pub instance: u32,
    /// Why it has no value. With none, it is false.
    pub undefined: Option<Undefined>,
}

impl Unmet {
    /// Leaves the first instance in which each is false, and the first in which it is undefined.
    pub(crate) fn keep_firsts(all: &mut Vec<Self>) {
        all.sort_by_key(|it| (it.span, it.undefined.is_some()));
        all.dedup_by_key(|it| (it.span, it.undefined.is_some()));
    }
}

/// Adds up the steps of one model.
#[derive(Default)]
pub struct Tally(BTreeMap<(bool, Span), (Unmet, Ticks)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticks {
    pub first: u64,
    pub last: u64,
    pub count: u64,
}

/// An assertion or property that was broken, or was not evaluated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub file: String,
    pub line: u32,
    /// None for an `assert`.
    pub kind: Option<PropertyKind>,
    /// Such as "property `safe`", or "assert".
    pub subject: String,
    /// The path of the call in which it was first seen. It is empty for the main node.
    pub instance: String,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Broken(Ticks),
    /// It had no value at these ticks, for this reason.
    Undefined(Ticks, Fault),
    /// It cannot be evaluated, for this reason.
    Skipped(String),
}

impl Tally {
    pub fn note(&mut self, tick: u64, step: &Step) {
        for &unmet in step.unmet {
            let new = (unmet, Ticks { first: tick, last: tick, count: 0 });
            let (_, ticks) = self.0.entry((unmet.undefined.is_some(), unmet.span)).or_insert(new);
            (ticks.first, ticks.last) = (ticks.first.min(tick), ticks.last.max(tick));
            ticks.count += 1;
        }
    }

    /// The broken ones come first, by their ticks. `interpreter` is the one that made the steps.
    pub fn verdicts(&self, model: &Model, interpreter: &Interpreter) -> Vec<Verdict> {
        let (skipped, paths) = (&model.properties.skipped, LazyCell::new(|| model.instances()));
        let mut seen = Vec::from_iter(self.0.values());
        seen.retain(|(unmet, _)| unmet.undefined.is_none() || !skipped.contains_key(&unmet.span));
        seen.sort_by_key(|(unmet, ticks)| (unmet.undefined.is_some(), ticks.first));
        let seen = seen.into_iter().map(|&(Unmet { span, instance, undefined }, ticks)| {
            let outcome = match undefined.and_then(|it| interpreter.fault(model, it)) {
                Some(fault) => Outcome::Undefined(ticks, fault),
                None => Outcome::Broken(ticks),
            };
            Verdict::new(model, span, &paths[instance as usize], outcome)
        });
        seen.chain(self::skipped(model)).collect()
    }
}

/// The properties and assertions that cannot be evaluated on any inputs.
pub fn skipped(model: &Model) -> Vec<Verdict> {
    let verdict = |(&span, reason): (_, &String)| {
        Verdict::new(model, span, "", Outcome::Skipped(reason.clone()))
    };
    model.properties.skipped.iter().map(verdict).collect()
}

impl Verdict {
    fn new(model: &Model, span: Span, instance: &str, outcome: Outcome) -> Self {
        let (file, line) = model.sources.locate(span);
        let kind = model.properties.written.get(&span).map(|property| property.kind);
        let subject = model.describe_assertion(span);
        Verdict { file: file.into(), line, kind, subject, instance: instance.into(), outcome }
    }

    /// The subject, with its instance.
    pub fn name(&self) -> String {
        match self.instance.as_str() {
            "" => self.subject.clone(),
            instance => format!("{} in `{instance}`", self.subject),
        }
    }

    pub fn is_broken(&self) -> bool {
        matches!(self.outcome, Outcome::Broken(_))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { file, line, kind, outcome, .. } = self;
        write!(f, "{file}:{line}: {}", self.name())?;
        match (outcome, kind) {
            (Outcome::Broken(ticks), None | Some(PropertyKind::Assumption)) => {
                write!(f, " is broken {ticks}, which voids the proof")
            }
            (Outcome::Broken(ticks), _) => write!(f, " is broken {ticks}"),
            (Outcome::Undefined(ticks, why), _) => {
                write!(f, " is not evaluated {ticks}: {}", why.with_place())
            }
            (Outcome::Skipped(why), _) => write!(f, " is not evaluated: {why}"),
        }
    }
}

impl fmt::Display for Ticks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self { first, count: 1, .. } => write!(f, "at tick {first}"),
            Self { first, count, .. } => write!(f, "at tick {first} ({count} in all)"),
        }
    }
}
