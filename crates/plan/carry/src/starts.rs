//! Refuses a first tick that comes to state which must not have one, or does not come to state which needs it.

use crate::answers::Answer;
use crate::arrows::Reads;
use crate::graph::{Variable, nearest};
use crate::guards::Guard;
use crate::mapping::Mapping;
use crate::numbered::Numbered;
use crate::shifts::FirstTicks;
use crate::{Question, Reason};
use reference::rule::{Leaf, Rule};
use rustc_hash::FxHashMap;
use std::cell::LazyCell;
use trace::Kind;

impl Mapping {
    pub fn false_starts(&self, hidden: &Numbered<Reads>) -> Vec<Question> {
        let ticks = LazyCell::new(|| FirstTicks::new(self));
        let mut all = self.false_edges();
        if self.pres().any(|it| self.is_new(it)) {
            all.extend(self.missed_starts(&ticks, hidden));
        }
        all.extend([self.cut_locks(), self.overruled_rows()].concat());
        if self.both.answers.of_leaves.values().any(|it| it.answer == Answer::Afresh) {
            all.extend(self.unmet_rows(&ticks, hidden));
        }
        all
    }

    /// In `a -> a and not pre a or pre lock`, the left side stands for an edge because `a` has no past at
    /// tick 0. At K it has one, but the new lock beside it has none, so neither side is right.
    fn false_edges(&self) -> Vec<Question> {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let read = |leaf: Leaf| graph.reach(vec![leaf], |it| both.pairs.atoms.new[it].map(|_| it));
        let sees_edge = |guard: &Guard| {
            let Some(left) = guard.left.map(|it| read(it).atoms) else { return false };
            let is_edge = |&it: &u32| {
                graph.memory_kinds[it] == Kind::Bool
                    && !graph.is_arrow(it)
                    && !self.is_new(it)
                    && !read(self.operand(it)).atoms.is_disjoint(&left)
            };
            read(guard.right).memories.iter().any(is_edge)
        };
        let is_open = |guard: &Guard| {
            self.is_new(guard.arrow) && !self.is_ordered[guard.arrow] && self.is_live(guard.arrow)
        };
        let ask = |guard: Guard| Question {
            name: graph.name_of(graph.home_of_memory(guard.arrow)),
            reason: Reason::FalseEdge,
        };
        both.guards.new.all().map(|it| it.1).filter(is_open).filter(sees_edge).map(ask).collect()
    }

    /// In `Latch(true -> pre fault, release)`, the lock is set by a first tick that it will not get, since that
    /// arrow runs. `afresh` agrees that old variables are read as they are, unless they only mark the first tick.
    fn missed_starts(&self, ticks: &FirstTicks, hidden: &Numbered<Reads>) -> Vec<Question> {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let new = Vec::from_iter(self.pres().filter(|&it| self.is_new(it) && self.is_live(it)));
        let is_old = |leaf| {
            both.pairs.atoms.new[leaf].is_some()
                && both.guards.new.flags[leaf].is_none()
                && !self.is_restarted_variable(leaf)
        };
        // A `condact` holds what its call gives, and rows may have said where that call stands.
        let is_given = |leaf| match graph.rules[leaf] {
            Rule::Memory(it) if graph.is_clocked(graph.memories[it].place.instance) => {
                self.is_given(it) || hidden[it].given_memory
            }
            _ => false,
        };
        let is_carried = |leaf| matches!(graph.rules[leaf], Rule::Memory(it) if !self.is_new(it));
        let lasts =
            graph.upstream(new.iter().map(|&it| graph.memories[it].next), |it| !is_carried(it));
        let mut missed = FxHashMap::default();
        let is_open = |&memory: &u32| {
            let case @ (is_ordered, is_hold) = (self.is_ordered[memory], graph.is_hold(memory));
            let is_excused = |it| is_ordered && is_old(it) || is_hold && is_given(it);
            lasts[graph.leaf_of(memory)]
                && missed.entry(case).or_insert_with(|| ticks.missed(is_excused))[memory]
        };
        let ask = |it| Question { name: graph.name_for_value(it), reason: Reason::MissesStart };
        new.iter().copied().filter(is_open).map(ask).collect()
    }

    /// Whether a row starts a variable afresh, or the call that it is in.
    fn is_restarted_variable(&self, leaf: Leaf) -> bool {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let call = graph.variable(leaf).and_then(|it| graph.home_of_call(it.instance));
        let mut homes = call.into_iter().flat_map(|it| graph.outwards(it));
        both.answers.answer(leaf) == Some(Answer::Afresh)
            || homes.any(|it| both.homes.new.get(&it).is_some_and(|it| it.is_afresh))
    }

    /// An arrow starts again with its equation, or for a `pre` that does. That would free a lock which holds itself
    /// through the same arrow.
    fn cut_locks(&self) -> Vec<Question> {
        let graph = &self.both.graphs.new;
        let loops = LazyCell::new(|| graph.loops(|it| !self.is_new(it)));
        let is_cut = |&(leaf, Guard { arrow, right, .. }): &(Leaf, Guard)| {
            self.is_new(arrow)
                && self.both.is_live.new[leaf]
                && loops[leaf].is_some()
                && loops[leaf] == loops[right]
        };
        let ask = |(_, guard): (Leaf, Guard)| Question {
            name: graph.name_of(graph.home_of_memory(guard.arrow)),
            reason: Reason::HidesLock,
        };
        self.both.guards.new.all().filter(is_cut).map(ask).collect()
    }

    /// An equation starts afresh as a whole, so another row cannot keep what reads its state under another name.
    fn overruled_rows(&self) -> Vec<Question> {
        let (graph, answers) = (&self.both.graphs.new, &self.both.answers);
        let Some(afresh) = answers.widest_afresh() else { return Vec::new() };
        let is_kept =
            |leaf| answers.of_leaves.get(&leaf).is_some_and(|it| it.keeps_against(afresh));
        let restarted = (0..graph.memories.len() as u32)
            .filter(|&it| self.is_new(it) && self.is_restarted(it) && self.is_live(it));
        let reached = nearest(restarted.map(|it| graph.leaf_of(it)), usize::MAX, |leaf| {
            let readers = if is_kept(leaf) { &[] } else { graph.readers(leaf) };
            readers.iter().copied().filter(|&it| answers.answer(it) != Some(Answer::Afresh))
        });
        let kept =
            reached.into_iter().filter(|&it| is_kept(it)).filter_map(|it| graph.variable(it));
        kept.map(|it| Question { name: it.path.clone(), reason: Reason::SharesRestart }).collect()
    }

    /// Nor can one name start afresh by itself, if a `->` or a call of its equation goes on for another.
    fn unmet_rows(&self, ticks: &FirstTicks, hidden: &Numbered<Reads>) -> Vec<Question> {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let is_unmet = |variable: &&Variable| {
            let is_outside = |leaf| {
                leaf != variable.leaf
                    && graph.variable(leaf).is_some_and(|it| it.instance <= variable.instance)
            };
            let end = |leaf| (is_outside(leaf) || ticks.constant(leaf).is_some()).then_some(leaf);
            graph.reach(vec![variable.leaf], end).memories.into_iter().any(|it| {
                graph.memories[it].place.instance >= variable.instance
                    && !(self.is_new(it) || self.is_given(it) || hidden[it].given_memory)
            })
        };
        let afresh = graph.variables.iter().filter(|it| {
            both.answers.answer(it.leaf) == Some(Answer::Afresh)
                && !it.is_input
                && both.is_live.new[it.leaf]
        });
        let ask = |it: &Variable| Question { name: it.path.clone(), reason: Reason::CannotRestart };
        afresh.filter(is_unmet).map(ask).collect()
    }
}
