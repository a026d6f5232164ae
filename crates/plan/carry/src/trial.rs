//! Finds state that keeps its name but not its meaning.
//!
//! If `Locked = 1` becomes `Locked = 2` everywhere, or a counter goes from ticks to milliseconds, both
//! models give the same streams, and the old number is wrong in the new one. No rule about names or
//! forms tells that from a changed time limit. So both models are run from the start on the same random
//! inputs. State that feeds a stream which the edit has altered is taken to be meant. The rest is carried
//! over at some ticks, and must not alter a stream that both models agree on.
//!
//! The trial can only refuse. It misses what its inputs do not reach.

use crate::bench::{Bench, interpreter};
use crate::graph::Graph;
use crate::mapping::Mapping;
use crate::numbered::Numbered;
use crate::{Question, Reason};
use reference::{Interpreter, Value};
use rustc_hash::{FxHashSet, FxHasher};
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use trace::Kind;

impl Mapping {
    pub fn trial(&self) -> Vec<Question> {
        let graph = &self.both.graphs.new;
        let mut doubted =
            Vec::from_iter((0..graph.memories.len() as u32).filter(|&it| self.is_doubted(it)));
        if doubted.is_empty() {
            return Vec::new();
        }
        let mut bench = Bench::new(self);
        let agreed = bench.compare_streams(&mut doubted);
        if doubted.is_empty() {
            return Vec::new();
        }
        // What is found in one call of a node holds for the others, which the inputs may not have reached.
        let text = |memory: u32| {
            (
                graph.expr(graph.memories[memory].place).span,
                graph.memories[memory].position,
                self.is_new(memory),
            )
        };
        let found =
            FxHashSet::from_iter(bench.try_changes(&doubted, &agreed).into_iter().map(text));
        let mut blamed =
            Vec::from_iter(doubted.into_iter().filter(|&it| found.contains(&text(it))));
        // An arrow goes with the memories that it hides, so it is named only if none of them is.
        if blamed.iter().any(|&memory| !graph.is_arrow(memory)) {
            blamed.retain(|&memory| !graph.is_arrow(memory));
        }
        let reason =
            |memory| if self.is_new(memory) { Reason::StartsOutOfStep } else { Reason::Recoded };
        blamed
            .into_iter()
            .map(|it| Question { name: graph.name_of_memory(it), reason: reason(it) })
            .collect()
    }
}

impl Bench<'_> {
    /// Gives the new outputs that equal an old one in every run, whatever its name. Keeps the `doubted`
    /// memories that feed such a stream, and none that the edit has altered.
    fn compare_streams(&mut self, doubted: &mut Vec<u32>) -> Vec<usize> {
        let (mapping, mut stimulus, mut agreed) = (self.mapping, self.stimulus(), Vec::new());
        let (both, graph) = (&mapping.both, &mapping.both.graphs.new);
        let mut streams =
            both.graphs.each_ref().map(|it| vec![FxHasher::default(); it.outputs.len()]);
        for run in self.runs.clone() {
            self.rewind();
            for inputs in mapping.inputs(&mut stimulus).take(run.ticks) {
                note(
                    &mut streams.old,
                    self.interpreters.old.step(&inputs.old).outputs,
                    &both.graphs.old,
                );
                note(&mut streams.new, self.interpreters.new.step(&inputs.new).outputs, graph);
            }
            let old = FxHashSet::from_iter(streams.old.iter().map(Hasher::finish));
            let comparable =
                (0..graph.outputs.len()).filter(|&it| both.feeds_old[graph.outputs[it]]);
            let altered: Vec<_>;
            (agreed, altered) = comparable.partition(|&it| old.contains(&streams.new[it].finish()));
            let altered = altered.into_iter().map(|it| graph.outputs[it]);
            let is_meant =
                graph.upstream(altered.filter(|&it| both.pairs.variables[it].is_some()), |_| true);
            let is_seen = graph.upstream(agreed.iter().map(|&it| graph.outputs[it]), |_| true);
            doubted.retain(|&it| is_seen[graph.leaf_of(it)] && !is_meant[graph.leaf_of(it)]);
            if doubted.is_empty() {
                break;
            }
        }
        agreed
    }

    /// Makes the same runs again. A copy of the new model goes on from its state now and then, but with
    /// what would be carried in the `doubted` memories. Gives those that this altered before one of the
    /// `agreed` outputs that read them went wrong.
    fn try_changes(&mut self, doubted: &[u32], agreed: &[usize]) -> BTreeSet<u32> {
        let (mapping, mut stimulus, graph) =
            (self.mapping, self.stimulus(), &self.mapping.both.graphs.new);
        let (mut changed, mut blamed) = (interpreter(graph), BTreeSet::new());
        for (number, run) in self.runs.clone().into_iter().enumerate() {
            self.rewind();
            let mut inputs = mapping.inputs(&mut stimulus).take(run.ticks);
            // Nothing is altered before the first change, which comes at another tick in each run.
            let (mut altered, mut ticks) = (Vec::new(), 1 + number % 5);
            for _ in 0..=run.changes {
                let mut wrong = BTreeSet::new();
                for inputs in inputs.by_ref().take(ticks) {
                    self.interpreters.old.step(&inputs.old);
                    let right = self.interpreters.new.step(&inputs.new).outputs;
                    if !altered.is_empty() {
                        let outputs = changed.step(&inputs.new).outputs;
                        let is_wrong = |&&it: &&usize| outputs[it].ok() != right[it].ok();
                        wrong.extend(agreed.iter().filter(is_wrong).map(|&it| graph.outputs[it]));
                    }
                }
                let is_cause = graph.upstream(wrong, |_| true);
                blamed
                    .extend(altered.into_iter().filter(|&memory| is_cause[graph.leaf_of(memory)]));
                (altered, ticks) =
                    (self.change(&mut changed, doubted), run.ticks.div_ceil(run.changes));
            }
        }
        blamed
    }

    /// Gives `changed` the new model's own state, but for the `doubted` memories. Says which that alters.
    fn change(&self, changed: &mut Interpreter, doubted: &[u32]) -> Vec<u32> {
        let carried = self.carried();
        let (mut state, mut altered) = (Numbered(self.interpreters.new.state()), Vec::new());
        for &memory in doubted {
            if let Ok(value) = carried[memory]
                && std::mem::replace(&mut state[memory], value).ok() != value.ok()
            {
                altered.push(memory);
            }
        }
        changed.set_state(&state);
        altered
    }
}

/// Adds one tick's values to the hash of each stream.
fn note(streams: &mut [FxHasher], outputs: &[Value], graph: &Graph) {
    let variables = &graph.variables.0[graph.input_count as usize..];
    for ((stream, value), variable) in streams.iter_mut().zip(outputs).zip(variables) {
        match (&variable.kind, value.ok()) {
            (Kind::Enum(names), Some(bits)) => names.get(bits as usize).hash(stream),
            (_, bits) => bits.hash(stream),
        }
    }
}
