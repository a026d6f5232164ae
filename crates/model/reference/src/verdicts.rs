//! What became of a model's assertions and properties over some ticks.

use crate::assumptions::upstream;
use crate::unfold::Unfolded;
use crate::{Checkpoint, Fault, Interpreter, Step, Undefined};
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

/// Judges the states in which a model may start. Making it reads the model again, and using it is quick.
pub struct StartJudge {
    model: Model,
    judged: Model,
    interpreter: Interpreter,
    initial: Vec<crate::Value>,
}

impl StartJudge {
    pub fn new(model: &Model) -> Result<Self, lustre::Error> {
        let judged = model.with_properties();
        let interpreter = Interpreter::new(&judged)?;
        Ok(Self { model: model.clone(), initial: interpreter.state(), interpreter, judged })
    }

    /// Whether the model has anything to prove.
    pub fn has_properties(&self) -> bool {
        !self.judged.properties.written.is_empty()
    }

    /// The verdicts on the model and its properties at `tick`, if it starts there in `state` with these inputs.
    ///
    /// A property under a `->` of its own has no value at such a start, so a second tick is run on the same inputs.
    /// That tick counts only for those properties, and only if the model's assumptions allow it.
    pub fn verdicts(
        &mut self,
        state: &Checkpoint,
        tick: u64,
        inputs: &[Option<u64>],
    ) -> Vec<Verdict> {
        let (Self { model, judged, interpreter, initial }, mut tally) = (self, Tally::default());
        interpreter.set_state(initial);
        let inputs = &steady_inputs(judged, interpreter, inputs);
        interpreter.restore(&state.convert(model, judged));
        tally.note(tick, &interpreter.step(inputs));
        let open =
            BTreeMap::from_iter(tally.0.extract_if(.., |&(is_undefined, _), _| is_undefined));
        let step = interpreter.step(inputs);
        if step.unmet.iter().any(|unmet| unmet.breaks_assumption(judged)) {
            tally.0.extend(open);
        } else {
            let unmet = step.unmet.iter().filter(|it| open.contains_key(&(true, it.span)));
            tally.note(tick + 1, &Step { unmet: &Vec::from_iter(unmet.copied()), ..step });
        }
        tally.verdicts(judged, interpreter)
    }
}

/// `inputs`, but with those unknown that break an assumption by standing still, even from the initial state. No
/// other state is to blame for that. `interpreter` is before tick 0.
fn steady_inputs(
    model: &Model,
    interpreter: &mut Interpreter,
    inputs: &[Option<u64>],
) -> Vec<Option<u64>> {
    interpreter.step(inputs);
    let unmet = interpreter.step(inputs).unmet.iter();
    let broken = Vec::from_iter(unmet.filter(|it| it.breaks_assumption(model)).map(|it| it.span));
    if broken.is_empty() {
        return inputs.to_vec();
    }
    let all = Unfolded::new(model);
    let asserts = all.asserts.iter().filter(|it| broken.contains(&it.span));
    let read = upstream(&all, asserts.map(|it| it.holds).collect());
    (0..).zip(inputs).map(|(leaf, input)| input.filter(|_| !read.contains(&leaf))).collect()
}

impl Unmet {
    /// A called node's assumption is not assumed: its caller must prove it.
    fn breaks_assumption(&self, model: &Model) -> bool {
        let is_assumed = |kind| kind == PropertyKind::Assumption && self.instance == 0;
        self.undefined.is_none()
            && model.properties.written.get(&self.span).is_none_or(|it| is_assumed(it.kind))
    }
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
