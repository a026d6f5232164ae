//! Whether a model may start in mid-run, in a state that another model has left.

use crate::assumptions::upstream;
use crate::inheritance::Inheritance;
use crate::unfold::Unfolded;
use crate::{Checkpoint, Interpreter, Step, Tally, Unmet, Value, Verdict, lustre_from};
use lustre::{Model, PropertyKind, Span};
use rustc_hash::FxHashSet;

/// For how many ticks a start is followed. At a change's tick, the streams wait for that.
const LOOK_AHEAD: u64 = 10;

/// Making it reads the model again, and using it is quick after the first time.
pub struct StartJudge {
    model: Model,
    judged: Model,
    interpreter: Interpreter,
    initial: Vec<Value>,
    inheritance: Option<Inheritance>,
    /// The state that was last judged, with what the properties remember.
    start: Checkpoint,
}

/// The old model with its properties, before the same tick. A judge is always given the same model.
pub struct Before<'a> {
    pub model: &'a Model,
    pub interpreter: &'a mut Interpreter,
    /// As they were at its last tick.
    pub inputs: &'a [Option<u64>],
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
        let interpreter = Interpreter::new(&judged)?;
        let (initial, start) = (interpreter.state(), interpreter.present(&judged));
        Ok(Self { model, judged, interpreter, initial, inheritance: None, start })
    }

    /// Whether the model has anything to prove.
    pub fn has_properties(&self) -> bool {
        !self.judged.properties.written.is_empty()
    }

    /// Whether [`Before`] can make a difference.
    pub fn needs_old_model(&self) -> bool {
        let mut asserts = self.interpreter.split.asserts.iter();
        self.interpreter.has_property_state()
            || asserts.any(|it| is_assumed(&self.judged, it.span, it.instance))
    }

    /// Starts the model at `tick` in `state`, and keeps these inputs for as long as its assumptions allow.
    pub fn judge(
        &mut self,
        state: &Checkpoint,
        tick: u64,
        inputs: &[Option<u64>],
        mut before: Option<Before>,
    ) -> Judgement {
        let Self { model, judged, interpreter, initial, inheritance, start } = self;
        interpreter.set_state(initial);
        let inputs = &steady_inputs(judged, interpreter, inputs);
        interpreter.restore(&state.convert(model, judged));
        if let Some(old) = before.as_ref().filter(|_| interpreter.lacks_history()) {
            let inheritance =
                inheritance.get_or_insert_with(|| Inheritance::new(judged, old.model));
            inheritance.pass(old.interpreter, interpreter);
        }
        *start = interpreter.present(judged);

        let (mut objections, mut warnings) = (Tally::default(), Tally::default());
        let note =
            |tally: &mut Tally, at, unmet: &[Unmet]| tally.note(at, &Step { outputs: &[], unmet });
        let mut open = Vec::new();
        for at in tick..tick + LOOK_AHEAD {
            let unmet = interpreter.step(inputs).unmet;
            let is_void = unmet.iter().any(|it| it.breaks_assumption(judged));
            if is_void && at > tick {
                break;
            }
            let excuses = before.as_mut().filter(|_| is_void).map(Before::broken_assumptions);
            let is_excused = |it: &Unmet| {
                it.breaks_assumption(judged)
                    && excuses.as_ref().is_some_and(|all| all.contains(&spelling(judged, it.span)))
            };
            let broken: Vec<Unmet>;
            (broken, open) = unmet.iter().partition(|it| it.undefined.is_none());
            let (excused, broken): (Vec<_>, Vec<_>) = broken.into_iter().partition(is_excused);
            note(&mut warnings, at, &excused);
            note(&mut objections, at, &broken);
            if is_void || !broken.is_empty() {
                break;
            }
        }
        note(&mut warnings, tick, &open);
        let [mut objections, warnings] =
            [objections, warnings].map(|it| it.verdicts(judged, interpreter));
        objections.retain(Verdict::is_broken);
        Judgement { objections, warnings }
    }

    /// The model as Lustre that starts in the state which was last judged.
    pub fn prover_text(&self) -> Result<String, lustre::Error> {
        lustre_from(&self.judged, &self.start)
    }
}

impl Before<'_> {
    /// Those that one more tick on the same inputs would break.
    fn broken_assumptions(&mut self) -> FxHashSet<String> {
        let (model, state) = (self.model, self.interpreter.state());
        let unmet = self.interpreter.step(self.inputs).unmet.iter();
        let broken = unmet.filter(|it| it.breaks_assumption(model));
        let broken = broken.map(|it| spelling(model, it.span)).collect();
        self.interpreter.set_state(&state);
        broken
    }
}

fn spelling(model: &Model, span: Span) -> String {
    model.sources.text(span).split_whitespace().collect()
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

/// A called node's assumption is not assumed: its caller must prove it.
fn is_assumed(model: &Model, span: Span, instance: u32) -> bool {
    let property = model.properties.written.get(&span);
    property.is_none_or(|it| it.kind == PropertyKind::Assumption && instance == 0)
}

impl Unmet {
    fn breaks_assumption(&self, model: &Model) -> bool {
        self.undefined.is_none() && is_assumed(model, self.span, self.instance)
    }
}
