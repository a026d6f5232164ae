//! Runs both models from the start, side by side, on the same random inputs.

use crate::Reason;
use crate::graph::Graph;
use crate::mapping::Mapping;
use crate::numbered::{Both, Numbered};
use reference::{Interpreter, Stimulus, Value};
use std::ops::RangeInclusive;

/// About how many leaves a model evaluates in all its runs, within these numbers of ticks.
const WORK: usize = 200_000_000;
const TICKS: RangeInclusive<usize> = 100..=24_000;
/// Long runs let timers expire. There are as many as have this many ticks each, within these limits.
const LONG_TICKS: usize = 300;
const LONG_RUNS: RangeInclusive<usize> = 1..=10;
/// Short runs catch state before it has reached a value that it never leaves.
const SHORT: Run = Run { ticks: 24, changes: 4 };

/// One run from the start. Each change is followed until the next.
#[derive(Clone, Copy)]
pub struct Run {
    pub ticks: usize,
    pub changes: usize,
}

/// Both models, on the same inputs.
pub struct Bench<'a> {
    pub mapping: &'a Mapping,
    pub interpreters: Both<Interpreter>,
    initial: Both<Vec<Value>>,
    pub runs: Vec<Run>,
}

impl Mapping {
    /// The inputs of one run, for each model.
    pub fn inputs(&self, stimulus: &mut Stimulus) -> impl Iterator<Item = Both<Vec<Option<u64>>>> {
        let inputs =
            self.both.graphs.each_ref().map(|it| it.variables.iter().take(it.input_count as usize));
        let count = inputs.old.len();
        let kinds = inputs.old.chain(inputs.new).map(|input| input.kind.clone()).collect();
        stimulus.rows(kinds).map(move |mut old| {
            let own = (0..).zip(old.split_off(count));
            Both {
                new: own.map(|(input, bits)| self.input(input, &old).flatten().or(bits)).collect(),
                old,
            }
        })
    }
}

impl<'a> Bench<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        let graphs = &mapping.both.graphs;
        let (old, new) = rayon::join(|| interpreter(&graphs.old), || interpreter(&graphs.new));
        let ticks = (WORK / graphs.new.rules.len()).clamp(*TICKS.start(), *TICKS.end());
        let count = (ticks / LONG_TICKS).clamp(*LONG_RUNS.start(), *LONG_RUNS.end());
        let runs = [Run { ticks: ticks / count, changes: 8 }, SHORT, SHORT].repeat(count);
        let interpreters = Both { old, new };
        Self {
            mapping,
            initial: interpreters.each_ref().map(Interpreter::state),
            interpreters,
            runs,
        }
    }

    /// It gives the same inputs each time.
    pub fn stimulus(&self) -> Stimulus {
        let graphs = &self.mapping.both.graphs;
        Stimulus::new([&graphs.old.model, &graphs.new.model])
    }

    pub fn rewind(&mut self) {
        self.interpreters.old.set_state(&self.initial.old);
        self.interpreters.new.set_state(&self.initial.new);
    }

    /// What a change would now give the new model's memories.
    pub fn carried(&self) -> Numbered<Result<Value, Reason>> {
        let old = self.interpreters.old.checkpoint(&self.mapping.both.graphs.old.model, Vec::new());
        self.mapping.values(&old.expect("all inputs are known")).memories
    }
}

pub fn interpreter(graph: &Graph) -> Interpreter {
    Interpreter::new(&graph.model).expect("a graph has no same-tick cycle")
}
