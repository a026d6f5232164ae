//! Refuses a first tick that comes to state which must not have one, or does not come to state which needs it.

use crate::answers::Answer;
use crate::arrows::Reads;
use crate::guards::Guard;
use crate::mapping::{Mapping, Source};
use crate::numbered::Numbered;
use crate::{Question, Reason};
use petgraph::{algo::kosaraju_scc, graph::DiGraph};
use reference::rule::{Leaf, Rule};
use std::cell::LazyCell;
use trace::Kind;

impl Mapping {
    pub fn false_starts(&self, hidden: &Numbered<Reads>) -> Vec<Question> {
        [self.false_edges(), self.missed_starts(hidden), self.cut_locks(), self.overruled_rows()]
            .concat()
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
            self.is_new(guard.arrow)
                && !self.is_ordered[guard.arrow]
                && !both.is_named(guard.arrow)
                && self.is_live(guard.arrow)
        };
        let ask = |guard: Guard| Question {
            name: graph.name_of(graph.home_of_memory(guard.arrow)),
            reason: Reason::FalseEdge,
        };
        both.guards.new.all().map(|it| it.1).filter(is_open).filter(sees_edge).map(ask).collect()
    }

    /// In `Latch(true -> fault, release)`, the lock is set by a first tick that it will not get, since its
    /// arrow runs. That of a delay or an edge detector only stands in for a past that is now known.
    fn missed_starts(&self, hidden: &Numbered<Reads>) -> Vec<Question> {
        let (both, graph, guards) = (&self.both, &self.both.graphs.new, &self.both.guards.new);
        let is_delay = |leaf| {
            let source = &graph.rules[graph.end_of_copies(leaf)];
            matches!(source, Rule::Memory(_))
        };
        let may_set = |Guard { arrow, left, right }| {
            !hidden[arrow].is_known_past()
                || left.and_then(|it| graph.constant(it)).is_some_and(|bits| bits != 0)
                    && !is_delay(right)
        };
        let mut is_set = Numbered::new(graph.rules.len(), false);
        for &leaf in &graph.order {
            is_set[leaf] = match (guards.flags[leaf], guards.at[leaf]) {
                (Some((arrow, _)), _) if graph.variable(leaf).is_some() => !self.is_new(arrow),
                _ if both.pairs.atoms.new[leaf].is_some() => false,
                (_, Some(it)) if self.is_new(it.arrow) => it.left.is_some_and(|it| is_set[it]),
                (_, Some(it)) if may_set(it) => true,
                _ => graph.rules[leaf].operands().iter().any(|&it| is_set[it]),
            };
        }
        let is_open = |&memory: &u32| {
            self.sources[memory] == Source::Afresh
                && !graph.is_hold(memory)
                && is_set[graph.memories[memory].of]
                && self.is_live(memory)
        };
        let ask = |it| Question { name: graph.name_of_memory(it), reason: Reason::MissesStart };
        self.pres().filter(is_open).map(ask).collect()
    }

    /// An arrow starts again with its equation, or for a `pre` that does. That would free a lock which holds itself
    /// through the same arrow.
    fn cut_locks(&self) -> Vec<Question> {
        let (graph, loops) = (&self.both.graphs.new, LazyCell::new(|| self.carried_loops()));
        let is_cut = |&(leaf, Guard { arrow, right, .. }): &(Leaf, Guard)| {
            self.is_new(arrow) && self.both.is_live.new[leaf] && loops[leaf] == loops[right]
        };
        let ask = |(_, guard): (Leaf, Guard)| Question {
            name: graph.name_of(graph.home_of_memory(guard.arrow)),
            reason: Reason::HidesLock,
        };
        self.both.guards.new.all().filter(is_cut).map(ask).collect()
    }

    /// Leaves have the same number if they read each other by way of state that is carried.
    fn carried_loops(&self) -> Numbered<usize> {
        let graph = &self.both.graphs.new;
        let is_new = |rule: &Rule| matches!(*rule, Rule::Memory(it) if self.is_new(it));
        let carried = graph.rules.numbered().filter(|(_, rule)| !is_new(rule));
        let edges =
            carried.flat_map(|(leaf, _)| graph.reads(leaf).iter().map(move |&it| (leaf, it)));
        let mut loops = Numbered::new(graph.rules.len(), 0);
        for (number, leaves) in
            kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges)).iter().enumerate()
        {
            leaves.iter().for_each(|it| loops.0[it.index()] = number);
        }
        loops
    }

    /// An equation starts afresh as a whole, so another row cannot keep a part of it.
    fn overruled_rows(&self) -> Vec<Question> {
        let (graph, rows) = (&self.both.graphs.new, &self.both.answers.of_leaves);
        let ask = |memory| {
            let homes = Vec::from_iter(graph.outwards(graph.home_of_memory(memory)));
            let restarted = homes.iter().position(|&it| self.both.new_home(it).is_afresh)?;
            let served = homes[..=restarted].iter().flat_map(|&it| graph.targets(it));
            let told = Vec::from_iter(served.filter_map(|it| Some((it, rows.get(&it.leaf)?))));
            let afresh = told.iter().rfind(|it| it.1.answer == Answer::Afresh)?;
            let kept = told.iter().rfind(|it| it.1.keeps_against(afresh.1))?;
            Some(Question { name: kept.0.path.clone(), reason: Reason::SharesRestart })
        };
        let restarted = (0..graph.memories.len() as u32)
            .filter(|&it| self.is_ordered[it] && self.is_restarted(it));
        restarted.filter(|&it| self.is_live(it)).filter_map(ask).collect()
    }
}
