//! New `pre`s that only delay what the old model had, at a tick that the checkpoint does not show.
//!
//! Such a `pre` has a past, unlike a new lock or timer. If it started afresh, an edge detector would see
//! an edge that never was.

use crate::answers::Answer;
use crate::classes::Atoms;
use crate::graph::{Graph, Variable};
use crate::mapping::Mapping;
use crate::numbered::Numbered;
use crate::{Question, Reason};
use reference::rule::{Leaf, Rule};
use rustc_hash::FxHashSet;

/// What a leaf is computed from, through any number of new delays.
#[derive(Clone, Copy, Default)]
struct Origins {
    old: bool,
    /// New state that reads its own past, or that the user starts afresh.
    new_state: bool,
}

impl Mapping {
    pub fn unknown_delays(&self) -> Vec<Question> {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let mut open = Vec::from_iter(self.pres().filter(|&it| self.is_new(it)));
        let mut delays = Numbered::new(graph.memories.len(), None);
        let mut questions = Vec::new();
        // Each round finds the delays of those that are known. What reads itself is never found.
        while !open.is_empty() {
            let (origins, before) = (self.origins(&delays), open.len());
            open.retain(|&memory| {
                let (read, leaf) = (origins[self.operand(memory)], graph.leaf_of(memory));
                if read.new_state || self.is_ordered[memory] {
                    return true;
                }
                delays[memory] = Some(read);
                if read.old && both.is_live.new[leaf] {
                    let name = graph.name_for_value(memory);
                    questions.push(Question { name, reason: Reason::UnknownPast });
                }
                false
            });
            if open.len() == before || !questions.is_empty() {
                break;
            }
        }
        questions
    }

    /// Holds of new clocked calls, where the old equation called that node, or the old model computed that output. Calls with no state
    /// are not paired, so this may be the old one, whose last output would give way to its default.
    pub fn unknown_holds(&self) -> Vec<Question> {
        let (graphs, atoms) = (&self.both.graphs, &self.both.pairs.atoms);
        let whole = graphs.new.held_variables();
        let held = |memory: u32| {
            let of = graphs.new.memories[memory].of;
            let whole = whole.get(&of).copied().filter(|_| graphs.new.is_hold(memory));
            graphs.new.variable(whole.or(graphs.new.held_output(memory))?)
        };
        let holds =
            Vec::from_iter(self.pres().filter(|&it| self.is_unexplained(it)).filter_map(held));
        if holds.is_empty() {
            return Vec::new();
        }
        let paired = FxHashSet::from_iter(self.both.pairs.instances.iter().flatten().copied());
        let calls = (1..graphs.old.instances.len() as u32).filter(|it| !paired.contains(it));
        let called =
            FxHashSet::from_iter(calls.filter_map(|it| place(&graphs.old, &atoms.old, it)));
        let computed = FxHashSet::from_iter(self.both.behaviours.old.iter().copied());
        let was_called = |output: &&Variable| {
            let (call, leaf) = (output.instance, output.leaf);
            self.both.pairs.instances[call].is_none()
                && (place(&graphs.new, &atoms.new, call).is_some_and(|it| called.contains(&it))
                    || self.both.feeds_old[leaf]
                        && computed.contains(&self.both.behaviours.new[leaf]))
        };
        let ask =
            |output: &Variable| Question { name: output.path.clone(), reason: Reason::UnknownHold };
        holds.into_iter().filter(was_called).map(ask).collect()
    }

    fn origins(&self, delays: &Numbered<Option<Origins>>) -> Numbered<Origins> {
        let (both, graph, none) = (&self.both, &self.both.graphs.new, Origins::default());
        let mut all = Numbered::new(graph.rules.len(), none);
        let is_old = |leaf: Leaf| both.pairs.atoms.new[leaf].is_some() && !graph.is_constant(leaf);
        for &leaf in &graph.order {
            all[leaf] = match graph.rules[leaf] {
                _ if both.answers.answer(leaf) == Some(Answer::Afresh) => {
                    Origins { new_state: true, ..none }
                }
                _ if is_old(leaf) => Origins { old: true, ..none },
                Rule::Input(_) => none,
                Rule::Memory(memory) if graph.is_arrow(memory) => none,
                Rule::Memory(memory) if !self.is_new(memory) => Origins { old: true, ..none },
                Rule::Memory(memory) => {
                    delays[memory].unwrap_or(Origins { new_state: true, ..none })
                }
                ref rule => rule.operands().iter().fold(none, |sum, &it| Origins {
                    old: sum.old || all[it].old,
                    new_state: sum.new_state || all[it].new_state,
                }),
            };
        }
        all
    }
}

/// A call's node, and the nearest old variable whose equation it is in.
fn place<'a>(graph: &'a Graph, atoms: &Atoms, call: u32) -> Option<(&'a str, Leaf)> {
    let mut targets = graph.outwards(graph.home_of_call(call)?).flat_map(|it| graph.targets(it));
    Some((&graph.node(call).name, targets.find_map(|it| atoms[it.leaf])?))
}
