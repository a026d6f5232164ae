//! The plain lockstep interpreter that judges every run. It shares only the front end with the runtime.
//!
//! ```text
//! Model --unfold--> a rule for each leaf of each instance --schedule--> rules in order --split--> parts
//! ```
//!
//! Nothing is simplified or shared: each rule is what the model's form says of one leaf.

mod assumptions;
mod checkpoint;
mod inheritance;
mod moves;
mod part;
mod prover;
mod ranges;
pub mod regions;
pub mod rule;
mod schedule;
mod split;
mod start;
mod stimulus;
pub mod unfold;
mod verdicts;

pub use assumptions::{Assumption, Breach, Substitutes, Witness, assumptions, breach};
pub use checkpoint::{Checkpoint, Fault, UnreadableCheckpoint};
pub use prover::lustre_from;
pub use start::{Before, Judgement, LOOK_AHEAD, StartJudge};
pub use stimulus::Stimulus;
pub use verdicts::{Outcome, Tally, Ticks, Unmet, Verdict, skipped};

use lustre::{Cause, Model, Span};
use part::{Given, Part};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use split::Split;
use std::ops::Range;
use unfold::{Assert, Unfolded};

/// A leaf's bits, as a trace's column reads them, or why there are none.
pub type Value = Result<u64, Undefined>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Undefined {
    /// It depends on an input that was not given.
    Unknown,
    /// The operation at `span`, whose file and line `Model::sources` knows, had no result.
    Fault { span: Span, cause: Cause },
    /// It was undefined in a checkpoint, by this one of [`Checkpoint::faults`].
    Carried(u32),
}

/// What one tick gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step<'a> {
    /// In the order of `Model::outputs`.
    pub outputs: &'a [Value],
    /// Each assertion that is false in some active instance, once, and likewise each that is undefined.
    pub unmet: &'a [Unmet],
}

/// About this many rules make a part, whose values then stay in a core's cache.
const PART_RULES: usize = 8_192;
/// Threads meet at every tick, and spin while they wait. So each must have this much to do.
const THREAD_RULES: usize = 32_768;
const MAX_THREADS: usize = 8;

pub struct Interpreter {
    split: Split,
    threads: Option<ThreadPool>,
    input_count: usize,
    /// For each memory, whether it serves only properties.
    of_properties: Vec<bool>,
    /// What the parts gave at the last tick, and room for the next.
    results: [Vec<Value>; 2],
    /// Those of the last tick, if one has run since the state was set.
    last_inputs: Option<Vec<Option<u64>>>,
    /// Those of the checkpoint that it began from.
    faults: Vec<Fault>,
    /// The results of the memories that move only at some ticks, with those ticks.
    confined: Vec<(u32, Range<u64>)>,
    /// The next to run. It matters only to those memories.
    tick: u64,
    outputs: Vec<Value>,
    unmet: Vec<Unmet>,
}

impl Interpreter {
    /// An interpreter before tick 0. Refuses a model with a same-tick cycle.
    pub fn new(model: &Model) -> Result<Self, lustre::Error> {
        Self::in_parts_of(PART_RULES, model)
    }

    /// The same with parts of another size, which changes no value.
    pub fn in_parts_of(rules: usize, model: &Model) -> Result<Self, lustre::Error> {
        Self::of(Unfolded::new(model), rules, model)
    }

    /// An interpreter whose outputs are these positions in `Model::variables`.
    pub fn showing(variables: &[usize], model: &Model) -> Result<Self, lustre::Error> {
        let mut unfolded = Unfolded::new(model);
        let leaves = Vec::from_iter(unfolded.variables(model));
        unfolded.outputs = variables.iter().map(|&variable| leaves[variable]).collect();
        Self::of(unfolded, PART_RULES, model)
    }

    fn of(unfolded: Unfolded, rules: usize, model: &Model) -> Result<Self, lustre::Error> {
        let input_count = unfolded.input_count;
        let of_properties = unfolded
            .memories
            .iter()
            .map(|it| unfolded.serves_properties(model, it.place))
            .collect();
        let split = split::split(schedule::schedule(model, unfolded)?, rules);
        let results = [split.initial.clone(), split.initial.clone()];
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let rules: usize = split.parts.iter().map(|part| part.spans.len().min(PART_RULES)).sum();
        let wanted = (rules / THREAD_RULES).min(cores).min(MAX_THREADS);
        let pool = || ThreadPoolBuilder::new().num_threads(wanted).build().ok();
        let threads = (wanted > 1).then(pool).flatten();
        Ok(Self {
            split,
            threads,
            input_count,
            of_properties,
            results,
            last_inputs: None,
            faults: Vec::new(),
            confined: Vec::new(),
            tick: 0,
            outputs: Vec::new(),
            unmet: Vec::new(),
        })
    }

    /// Has each memory keep its value at all but these ticks, in which its region runs under this model.
    pub fn confine(&mut self, ticks: impl IntoIterator<Item = Range<u64>>) {
        self.confined = self.split.memories.iter().copied().zip(ticks).collect();
    }

    /// Says which tick is the next. Call it before [`Self::restore`], and only [confined](Self::confine) memories need it.
    pub fn set_tick(&mut self, tick: u64) {
        self.tick = tick;
    }

    /// What each memory holds before the next tick.
    pub fn state(&self) -> Vec<Value> {
        self.memories_in(&self.results[0])
    }

    fn memories_in(&self, results: &[Value]) -> Vec<Value> {
        self.split.memories.iter().map(|&result| results[result as usize]).collect()
    }

    pub fn set_state(&mut self, state: &[Value]) {
        assert_eq!(state.len(), self.split.memories.len(), "one value for each memory");
        for (&result, &value) in self.split.memories.iter().zip(state) {
            self.results[0][result as usize] = value;
        }
        self.last_inputs = None;
    }

    /// The state before the next tick, with [`Checkpoint::held`] as given. There is none while an
    /// unknown input has a say in it.
    pub fn checkpoint(&self, model: &Model, held: Vec<Option<u64>>) -> Option<Checkpoint> {
        self.is_known().then(|| self.partial_checkpoint(model, held))
    }

    /// Whether no unknown input has a say in the state.
    pub fn is_known(&self) -> bool {
        !self
            .state()
            .iter()
            .zip(&self.of_properties)
            .any(|it| it == (&Err(Undefined::Unknown), &false))
    }

    /// A checkpoint in which memories may be unknown. No replay can go on from it, but another model may.
    pub fn partial_checkpoint(&self, model: &Model, held: Vec<Option<u64>>) -> Checkpoint {
        let last_inputs = self.last_inputs.clone();
        let memories = self.memories_in(&self.results[usize::from(last_inputs.is_some())]);
        Checkpoint { last_inputs, held, ..Checkpoint::of(memories, model, &self.faults) }
    }

    /// The memories alone, as they are before the next tick.
    pub fn present(&self, model: &Model) -> Checkpoint {
        Checkpoint::of(self.state(), model, &self.faults)
    }

    /// Goes on from a checkpoint of the same model.
    pub fn restore(&mut self, checkpoint: &Checkpoint) {
        self.set_state(&checkpoint.memories);
        self.faults.clone_from(&checkpoint.faults);
        if let Some(inputs) = &checkpoint.last_inputs {
            self.tick = self.tick.saturating_sub(1);
            self.step(inputs);
        }
        // No later input can make up for one that was missing then.
        let lost = Err(Undefined::Carried(self.faults.len() as u32));
        self.faults.push(Fault::no_history());
        for (&result, &is_of_property) in self.split.memories.iter().zip(&self.of_properties) {
            let memory = &mut self.results[0][result as usize];
            if is_of_property && *memory == Err(Undefined::Unknown) {
                *memory = lost;
            }
        }
    }

    /// Whether its properties have memories of their own.
    pub fn has_property_state(&self) -> bool {
        self.of_properties.contains(&true)
    }

    /// Whether some memory of a property has no value, because a checkpoint did not have it.
    pub fn lacks_history(&self) -> bool {
        let lost = Fault::no_history();
        let is_lost = |value| matches!(value, Err(Undefined::Carried(it)) if self.faults[it as usize] == lost);
        self.state().into_iter().any(is_lost)
    }

    /// The value at the last tick of one of [`Unfolded::asserts`]. It holds while its instance is idle.
    fn holds(&self, assertion: usize) -> Value {
        self.split.asserts[assertion].value(&self.results[0])
    }

    /// Why one of its values is undefined. A value that is only unknown has no fault.
    pub fn fault(&self, model: &Model, undefined: Undefined) -> Option<Fault> {
        Fault::of(undefined, model, &self.faults)
    }

    /// Runs the next tick on one value for each of `Model::inputs`, where `None` is unknown.
    pub fn step(&mut self, inputs: &[Option<u64>]) -> Step<'_> {
        inputs.clone_into(self.last_inputs.get_or_insert_default());
        let Self { split, threads, input_count, results, outputs, unmet, .. } = self;
        let [last, next] = results;
        assert_eq!(inputs.len(), *input_count, "one value for each input column");
        let (given, mut rest) =
            (Given { constants: &split.constants, inputs, last }, &mut next[..]);
        let shares = split.parts.iter().map(|part| {
            (part, rest.split_off_mut(..part.results.len()).expect("each result has a place"))
        });
        let run = |(part, results): (&Part, _)| part.run(given, results);
        match threads {
            Some(threads) => {
                threads.install(|| Vec::from_iter(shares).into_par_iter().for_each(run))
            }
            None => shares.for_each(run),
        }
        for (result, _) in self.confined.iter().filter(|it| !it.1.contains(&self.tick)) {
            next[*result as usize] = last[*result as usize];
        }
        self.tick += 1;
        std::mem::swap(last, next);

        let at = |result: u32| last[result as usize];
        outputs.clear();
        outputs.extend(split.outputs.iter().map(|&result| at(result)));
        unmet.clear();
        unmet.extend(split.asserts.iter().filter_map(|it| match it.value(last) {
            Ok(1) | Err(Undefined::Unknown) => None,
            value => Some(it.unmet(value.err())),
        }));
        Unmet::keep_firsts(unmet);
        Step { outputs, unmet }
    }
}

impl Assert {
    /// Its leaves are positions in `results`.
    fn value(&self, results: &[Value]) -> Value {
        match (results[self.active as usize], results[self.holds as usize]) {
            (Ok(0), _) | (_, Ok(1)) => Ok(1),
            (_, Err(Undefined::Unknown)) => Err(Undefined::Unknown),
            (active, holds) => active.and(holds),
        }
    }

    fn unmet(&self, undefined: Option<Undefined>) -> Unmet {
        Unmet { span: self.span, instance: self.instance, undefined }
    }
}
