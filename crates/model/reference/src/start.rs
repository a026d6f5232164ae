//! Whether a model may start in mid-run, in a state that another model has left.

use crate::moves::Moves;
use crate::ranges::{Ranged, ranged};
use crate::unfold::{Assert, Unfolded};
use crate::{Checkpoint, Fault, Interpreter, Step, Tally, Undefined, Unmet, Verdict, lustre_from};
use crate::{Outcome, Ticks};
use lustre::{Model, Span};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// For how many ticks a start is followed. At a change's tick, the streams wait for that.
pub const LOOK_AHEAD: u64 = 10;
/// The same while no stream waits. A minute is longer than most timers of a railway.
const FAR_AHEAD: u64 = 3_000;
/// Between two looks at whether the state has come to rest.
const RESTING: u64 = 50;

/// Making it reads the model again, and using it is quick after the first time.
pub struct StartJudge {
    model: Model,
    judged: Model,
    /// Its outputs are the `ranged` variables.
    interpreter: Interpreter,
    ranged: Vec<Ranged>,
    moves: Option<Moves>,
    /// The state that was last judged, with what the properties remember.
    start: Checkpoint,
}

/// The old model with its properties, before the same tick.
pub struct Before<'a> {
    pub model: &'a Model,
    pub interpreter: &'a mut Interpreter,
    /// As they were at its last tick.
    pub inputs: &'a [Option<u64>],
    /// Gives the second interpreter what its properties go on remembering of the first.
    pub inherit: &'a dyn Fn(&Interpreter, &mut Interpreter),
    /// Gives each new assertion that is proved to be an old one in other words, with that one.
    pub reworded: &'a dyn Fn() -> Vec<(Span, Span)>,
}

pub struct Judgement {
    /// The broken properties, and the broken assumptions that the old model would not break.
    pub objections: Vec<Verdict>,
    /// The other broken assumptions, and what is still not evaluated at the last tick that was followed.
    pub warnings: Vec<Verdict>,
}

impl StartJudge {
    pub fn new(model: &Model) -> Result<Self, lustre::Error> {
        let (model, judged) = (model.clone(), model.with_properties());
        let ranged = ranged(&judged, &Unfolded::new(&judged));
        let interpreter =
            Interpreter::showing(&Vec::from_iter(ranged.iter().map(|it| it.variable)), &judged)?;
        let start = interpreter.present(&judged);
        Ok(Self { model, judged, interpreter, ranged, moves: None, start })
    }

    /// Whether the model has a property or an assertion.
    pub fn has_claims(&self) -> bool {
        self.has_properties() || !self.interpreter.split.asserts.is_empty()
    }

    /// Whether the model has anything to prove. To Kind 2, a subrange is such a thing.
    pub fn has_properties(&self) -> bool {
        !self.judged.properties.written.is_empty()
            || self.judged.is_for_kind2() && !self.ranged.is_empty()
    }

    /// Whether the properties have memories of their own.
    pub fn has_property_state(&self) -> bool {
        self.interpreter.has_property_state()
    }

    /// Whether [`Before`] can make a difference.
    pub fn needs_old_model(&self) -> bool {
        let mut asserts = self.interpreter.split.asserts.iter();
        self.interpreter.has_property_state() || asserts.any(|it| it.is_assumption(&self.judged))
    }

    /// Starts the model at `tick` in `state`, and keeps these inputs. Only an assumption that standing still would break
    /// without the change too has the inputs that it reads [move](Moves).
    pub fn judge(
        &mut self,
        state: &Checkpoint,
        tick: u64,
        held: &[Option<u64>],
        mut before: Option<Before>,
    ) -> Judgement {
        self.begin(state, before.as_ref());
        let Self { judged, interpreter, ranged, moves, .. } = self;
        let (mut objections, mut warnings) = (Vec::new(), Tally::default());
        let (mut inputs, mut excuses, mut at) = (held.to_vec(), None, tick);
        let (mut outside, mut told) = (BTreeMap::new(), BTreeSet::new());
        while at < tick + LOOK_AHEAD && objections.is_empty() {
            interpreter.step(&inputs);
            let mut void =
                Vec::from_iter(interpreter.broken().filter(|it| it.1.is_assumption(judged)));
            if !void.is_empty() {
                let excuses =
                    excuses.get_or_insert_with(|| Excuses::new(before.as_mut(), interpreter, held));
                let counts = count(void.iter().map(|it| excuses.spelling(judged, it.1.span)));
                void.retain(|&(number, it)| {
                    let spelling = excuses.spelling(judged, it.span);
                    let blame = excuses.blame(number, (&spelling, counts[&spelling]), at == tick);
                    objections
                        .extend((blame == Blame::Change && at == tick).then(|| it.unmet(None)));
                    blame == Blame::StandingStill && it.is_assumed
                });
            }
            if !void.is_empty() {
                let numbers = Vec::from_iter(void.iter().map(|it| it.0));
                moves.get_or_insert_with(|| Moves::new(judged)).satisfy(
                    &numbers,
                    interpreter,
                    &mut inputs,
                );
            }
            let mut assumptions = Vec::new();
            told.extend(objections.iter().map(|it: &Unmet| it.span));
            for (_, it) in interpreter.broken().filter(|it| told.insert(it.1.span)) {
                let list =
                    if it.is_assumption(judged) { &mut assumptions } else { &mut objections };
                list.push(it.unmet(None));
            }
            note(&mut warnings, at, assumptions);
            for (it, value) in ranged.iter().zip(&interpreter.outputs) {
                if value.is_ok_and(|bits| !it.column.kind.contains(bits)) {
                    outside.entry(it.span).or_insert_with(|| out_of_range(judged, it, at));
                }
            }
            at += 1;
        }
        note(&mut warnings, tick, interpreter.unevaluated());
        let mut broken = Tally::default();
        note(&mut broken, at - 1, objections);
        let [mut objections, mut warnings] =
            [broken, warnings].map(|it| it.verdicts(judged, interpreter));
        objections.retain(Verdict::is_broken);
        let list = if judged.is_for_kind2() { &mut objections } else { &mut warnings };
        list.extend(outside.into_values());
        Judgement { objections, warnings }
    }

    /// Follows the start that was last [judged](Self::judge) much further, and gives the first properties that break.
    ///
    /// Inputs seldom stand still for that long. So it passes over a property which those inputs break from the initial
    /// state too, since no prover has proved that one, and it ends where they break an assumption.
    pub fn late_breaches(&mut self, tick: u64, held: &[Option<u64>]) -> Vec<Verdict> {
        let (judged, mut unproved) = (&self.judged, None);
        let mut broken = Tally::default();
        self.interpreter.restore(&self.start);
        self.interpreter.stand_still((judged, held), FAR_AHEAD, |ticks, breaches| {
            let unproved = unproved.get_or_insert_with(|| {
                let mut initial = Interpreter::new(judged).expect("it has had an interpreter");
                let mut spans = BTreeSet::new();
                initial.stand_still((judged, held), 2 * FAR_AHEAD, |_, breaches| {
                    spans.extend(breaches.iter().map(|it| it.span));
                    true
                });
                spans
            });
            let breaches =
                Vec::from_iter(breaches.into_iter().filter(|it| !unproved.contains(&it.span)));
            let goes_on = breaches.is_empty();
            note(&mut broken, tick + ticks, breaches);
            goes_on
        });
        let mut verdicts = broken.verdicts(judged, &self.interpreter);
        verdicts.retain(Verdict::is_broken);
        verdicts
    }

    fn begin(&mut self, state: &Checkpoint, before: Option<&Before>) {
        let Self { model, judged, interpreter, start, .. } = self;
        interpreter.restore(&state.convert(model, judged));
        if let Some(old) = before.filter(|_| interpreter.has_property_state()) {
            (old.inherit)(old.interpreter, interpreter);
        }
        let lost = interpreter.faults.iter_mut().filter(|it| it.is_of_history());
        lost.for_each(|it| *it = Fault::not_carried());
        *start = Checkpoint { held: state.held.clone(), ..interpreter.present(judged) };
    }

    /// The state that was last judged, as it is stored, if the properties have memories to add to it.
    pub fn state_with_properties(&self) -> Option<Vec<u8>> {
        self.interpreter.has_property_state().then(|| self.start.to_bytes(&self.judged))
    }

    /// The model as Lustre that starts in the state which was last judged.
    pub fn prover_text(&self) -> Result<String, lustre::Error> {
        lustre_from(&self.judged, &self.start)
    }
}

fn note(tally: &mut Tally, tick: u64, mut unmet: Vec<Unmet>) {
    Unmet::keep_firsts(&mut unmet);
    tally.note(tick, &Step { outputs: &[], unmet: &unmet });
}

fn out_of_range(model: &Model, variable: &Ranged, tick: u64) -> Verdict {
    let (file, line) = model.sources.locate(variable.span);
    Verdict {
        file: file.into(),
        line,
        kind: Some(lustre::PropertyKind::Invariant),
        subject: format!("the range of `{}`", variable.column.name),
        instance: String::new(),
        outcome: Outcome::Broken(Ticks { first: tick, last: tick, count: 1 }),
    }
}

/// What has broken an assumption.
#[derive(Clone, Copy, PartialEq)]
enum Blame {
    /// The inputs as they really are, which broke it before the change.
    Inputs,
    /// That the judge holds the inputs still.
    StandingStill,
    Change,
}

/// What becomes of the assumptions without the carried state.
struct Excuses {
    /// Those of the old model, by their spelling.
    old: FxHashMap<String, Breaches>,
    /// The old spelling of each new one that has only other words.
    reworded: FxHashMap<Span, String>,
    /// For each of the new model, whether inputs that stand still come to break it from any state.
    is_restless: Vec<bool>,
}

/// In how many instances the old model breaks an assumption.
#[derive(Default)]
struct Breaches {
    at_last_tick: usize,
    at_once: usize,
    at_most: usize,
}

impl Excuses {
    fn new(before: Option<&mut Before>, new: &mut Interpreter, held: &[Option<u64>]) -> Self {
        let is_restless = new.aside(|new| {
            new.set_state(&vec![Err(Undefined::Unknown); new.split.memories.len()]);
            let mut first_broken = vec![None; new.split.asserts.len()];
            for tick in 0..LOOK_AHEAD {
                new.step(held);
                new.broken().for_each(|it| _ = first_broken[it.0].get_or_insert(tick));
            }
            first_broken.into_iter().map(|it| it > Some(0)).collect()
        });
        let reworded = before.iter().flat_map(|before| {
            (before.reworded)().into_iter().map(|(new, old)| (new, spelling(before.model, old)))
        });
        let reworded = reworded.collect();
        Self { old: before.map(Before::breaches).unwrap_or_default(), reworded, is_restless }
    }

    /// That by which the old model would know an assertion of the new `model`.
    fn spelling(&self, model: &Model, span: Span) -> String {
        self.reworded.get(&span).cloned().unwrap_or_else(|| spelling(model, span))
    }

    /// The new model breaks an assumption of this spelling in `count` instances.
    fn blame(&self, number: usize, (spelling, count): (&str, usize), is_at_once: bool) -> Blame {
        match self.old.get(spelling) {
            Some(old) if count > if is_at_once { old.at_once } else { old.at_most } => {
                Blame::Change
            }
            Some(old) if old.at_last_tick >= count => Blame::Inputs,
            None if is_at_once && !self.is_restless[number] => Blame::Change,
            _ => Blame::StandingStill,
        }
    }
}

impl Before<'_> {
    fn breaches(&mut self) -> FxHashMap<String, Breaches> {
        let (model, inputs) = (self.model, self.inputs);
        let counts = |old: &Interpreter| count_by_spelling(model, old.broken().map(|it| it.1.span));
        let last = self.interpreter.last_inputs.as_ref().map(|_| counts(self.interpreter));
        let later = self.interpreter.aside(|old| {
            Vec::from_iter((0..LOOK_AHEAD).map(|_| {
                old.step(inputs);
                counts(old)
            }))
        });
        let all = self.interpreter.split.asserts.iter().filter(|it| it.is_assumption(model));
        let breaches =
            count_by_spelling(model, all.map(|it| it.span)).into_keys().map(|spelling| {
                let count = |at: &FxHashMap<String, usize>| at.get(&spelling).copied().unwrap_or(0);
                let breaches = Breaches {
                    at_last_tick: last.as_ref().map_or(0, count),
                    at_once: count(&later[0]),
                    at_most: later.iter().map(count).fold(0, usize::max),
                };
                (spelling, breaches)
            });
        breaches.collect()
    }
}

fn spelling(model: &Model, span: Span) -> String {
    model.sources.text(span).split_whitespace().collect()
}

fn count_by_spelling(model: &Model, spans: impl Iterator<Item = Span>) -> FxHashMap<String, usize> {
    count(spans.map(|it| spelling(model, it)))
}

fn count(spellings: impl Iterator<Item = String>) -> FxHashMap<String, usize> {
    let mut counts = FxHashMap::default();
    spellings.for_each(|it| *counts.entry(it).or_default() += 1);
    counts
}

impl Interpreter {
    /// Does `work`, and is then as it was.
    fn aside<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let saved = (self.results.clone(), self.last_inputs.clone(), self.tick);
        let outcome = work(self);
        (self.results, self.last_inputs, self.tick) = saved;
        outcome
    }

    /// Runs on these inputs until its state rests, an assumption breaks, or it has run so many `ticks`. At each tick
    /// with broken properties, it asks whether to go on.
    fn stand_still(
        &mut self,
        (model, inputs): (&Model, &[Option<u64>]),
        ticks: u64,
        mut goes_on: impl FnMut(u64, Vec<Unmet>) -> bool,
    ) {
        for tick in 0..ticks {
            let before = (tick % RESTING == RESTING - 1).then(|| self.present(model).memories);
            self.step(inputs);
            let broken = Vec::from_iter(self.broken().map(|it| it.1));
            if broken.iter().any(|it| it.is_assumption(model))
                || !broken.is_empty()
                    && !goes_on(tick, broken.iter().map(|it| it.unmet(None)).collect())
                || before.is_some_and(|it| it == self.present(model).memories)
            {
                return;
            }
        }
    }

    /// Each assertion of each instance that was false at the last tick, with its number.
    fn broken(&self) -> impl Iterator<Item = (usize, Assert)> {
        self.split.asserts.iter().copied().enumerate().filter(|it| self.holds(it.0) == Ok(0))
    }

    /// Those that had no value at the last tick, for any reason.
    fn unevaluated(&mut self) -> Vec<Unmet> {
        let unknown = Undefined::Carried(self.faults.len() as u32);
        let cause =
            "it depends on an input that has no reading, or that may not stand still".into();
        self.faults.push(Fault { cause, ..Fault::no_history() });
        let undefined = self.split.asserts.iter().enumerate().filter_map(|(number, it)| {
            let why = self.holds(number).err()?;
            Some(it.unmet(Some(if why == Undefined::Unknown { unknown } else { why })))
        });
        undefined.collect()
    }
}

impl Assert {
    /// Whether it speaks of what the model is given, as opposed to what the model does.
    fn is_assumption(&self, model: &Model) -> bool {
        self.is_assumed || !model.properties.written.contains_key(&self.span)
    }
}
