//! What would have been different, had a change been made earlier.

use crate::histories::Histories;
use crate::inputs::Inputs;
use crate::mapping::Mapping;
use crate::{Carry, Refusal};
use lustre::{Model, Span};
use reference::{Checkpoint, Interpreter, Step, Tally, Undefined, Value, Verdict};
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use trace::Kind;

/// The new model, which runs beside the old one on the same inputs.
pub struct Rehearsal {
    mapping: Mapping,
    histories: Histories,
    /// The new model with its properties.
    judged: Model,
    interpreter: Interpreter,
    inputs: Inputs,
    /// For each stream that both models have: its old position, its new one, and how it has differed.
    streams: Vec<(usize, usize, Option<Difference>)>,
    tally: Tally,
    scope: Option<Scope>,
    /// The steps at which a region has had all its ticks.
    ends: BTreeSet<u64>,
}

/// The ticks that each part of the new model runs, one at each step, if its regions are apart.
pub struct Scope {
    pub streams: Vec<Range<u64>>,
    /// Those of the model with its properties.
    pub memories: Vec<Range<u64>>,
    /// By place and instance.
    pub asserts: HashMap<(Span, u32), Range<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// Its name in the new model.
    pub stream: String,
    /// At how many ticks it differs.
    pub ticks: u64,
    /// The first of them, and the values there.
    pub first: u64,
    pub was: String,
    pub would_be: String,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Rehearsed {
    /// How many streams that both models have were tried.
    pub compared: usize,
    /// The earliest first.
    pub differences: Vec<Difference>,
    /// Each input that kept the value which the change gives it, and that value.
    pub assumed: Vec<(String, String)>,
    /// The new model's assertions and properties that were broken, or not evaluated.
    pub verdicts: Vec<Verdict>,
}

impl Rehearsal {
    /// `state` is the old model's before the first tick to rehearse, in `groups` as for [`Carry::apply_in_groups`]. At tick 0
    /// there is none, and the new model begins in its initial state. With a `scope`, steps count from 0. `is_set` is as for
    /// [`Carry::last_inputs`].
    pub fn of_regions(
        carry: Carry,
        state: Option<&Checkpoint>,
        (groups, scope): (&[usize], Option<Scope>),
        is_set: &[bool],
    ) -> Result<Self, Refusal> {
        let model = &carry.mapping.sides.new.model;
        let judged = model.with_properties();
        let mut interpreter = Interpreter::new(&judged)?;
        let (mapping, carried) =
            (&carry.mapping, state.map(|it| carry.apply_in_groups(it, groups)).transpose()?);
        carried.iter().for_each(|it| interpreter.restore(&it.convert(model, &judged)));
        let held = carried.as_ref().map_or(&carry.held, |it| &it.held);
        let mut inputs = Inputs::new(mapping, held, is_set);
        if let Some(last) = state.and_then(|it| it.last_inputs.as_ref()) {
            inputs.next(mapping, last);
        }
        let streams =
            (0..).zip(&mapping.proof.streams).filter_map(|(new, old)| Some(((*old)?, new, None)));
        let streams = streams.collect();
        Ok(Self {
            mapping: carry.mapping,
            histories: carry.histories,
            interpreter,
            inputs,
            streams,
            judged,
            tally: Tally::default(),
            ends: scope.iter().flat_map(|it| &it.memories).map(|it| it.end - it.start).collect(),
            scope,
        })
    }

    /// Whether its properties look back to before its first tick.
    pub fn lacks_history(&self) -> bool {
        self.interpreter.lacks_history()
    }

    /// `old` is the old model with its properties, before the first tick to rehearse.
    pub fn inherit_history(&mut self, old: &Interpreter) {
        self.histories.pass(old, &mut self.interpreter);
    }

    /// Runs one tick, at which the old model had these inputs and outputs.
    pub fn step(&mut self, number: u64, inputs: &[Option<u64>], outputs: &[Value]) {
        let (mapping, sides) = (&self.mapping, &self.mapping.sides);
        let scope = self.scope.as_ref();
        // A region that has had its ticks must not hide another's breach of the same property.
        if let Some(scope) = scope.filter(|_| self.ends.contains(&number)) {
            let mut state = self.interpreter.state();
            let over =
                state.iter_mut().zip(&scope.memories).filter(|it| it.1.end - it.1.start <= number);
            over.for_each(|it| *it.0 = Err(Undefined::Unknown));
            self.interpreter.set_state(&state);
        }
        let tick_in = |ticks: Option<&Range<u64>>| {
            ticks.map_or(Some(number), |it| it.clone().nth(number as usize))
        };
        let step = self.interpreter.step(&self.inputs.next(mapping, inputs));
        for unmet in step.unmet {
            if let Some(tick) = tick_in(scope.map(|it| &it.asserts[&(unmet.span, unmet.instance)]))
            {
                self.tally.note(tick, &Step { outputs: &[], unmet: &[*unmet] });
            }
        }
        for (old, new, difference) in &mut self.streams {
            let Some(tick) = tick_in(scope.map(|it| &it.streams[*new])) else { continue };
            let (was, would_be) = (outputs[*old], step.outputs[*new]);
            let (from, to) = mapping.kinds(sides.old.outputs[*old], sides.new.outputs[*new]);
            let is_same = match (was, would_be) {
                (Ok(was), Ok(would_be)) => from.convert(was, to) == Some(would_be),
                _ => shown(was, from) == shown(would_be, to),
            };
            if !is_same {
                let first = || Difference {
                    stream: sides.new.variables[sides.new.input_count + *new as u32].path.clone(),
                    ticks: 0,
                    first: tick,
                    was: shown(was, from),
                    would_be: shown(would_be, to),
                };
                difference.get_or_insert_with(first).ticks += 1;
            }
        }
    }

    pub fn finish(self) -> Rehearsed {
        let has_run = |new: usize| self.scope.as_ref().is_none_or(|it| !it.streams[new].is_empty());
        let compared = self.streams.iter().filter(|it| has_run(it.1)).count();
        let sides = &self.mapping.sides;
        let mut differences = Vec::from_iter(self.streams.into_iter().filter_map(|it| it.2));
        differences.sort_by_key(|it| it.first);
        let assumed = (0..).zip(self.inputs.held).filter_map(|(input, bits)| {
            let variable = &sides.new.variables[input];
            Some((variable.path.clone(), variable.kind.format(bits?)))
        });
        Rehearsed {
            compared,
            differences,
            assumed: assumed.collect(),
            verdicts: self.tally.verdicts(&self.judged, &self.interpreter),
        }
    }
}

/// A value is unknown after an input that its new type does not have.
fn shown(value: Value, kind: &Kind) -> String {
    match value {
        Ok(bits) => kind.format(bits),
        Err(Undefined::Unknown) => "unknown".into(),
        Err(_) => "undefined".into(),
    }
}
