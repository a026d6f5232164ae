//! Old state that goes nowhere, and new state that may be the same under another form.

use crate::answers::Answer;
use crate::classes::Atoms;
use crate::graph::{Graph, Reach, nearest};
use crate::homes::Home;
use crate::mapping::Mapping;
use crate::numbered::Both;
use crate::{Question, Reason};
use reference::rule::{Leaf, Rule};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

impl Mapping {
    /// `dropped` has the old memories that no new one is.
    pub fn losses(&self, dropped: &[u32]) -> Vec<Question> {
        let (both, graphs) = (&self.both, &self.both.graphs);
        let read = both
            .pairs
            .variables
            .numbered()
            .filter_map(|(new, old)| old.filter(|_| both.is_live.new[new]));
        let is_needed =
            graphs.old.upstream(read.chain(graphs.old.outputs.iter().copied()), |_| true);
        let mut at_risk = FxHashSet::from_iter(self.matches.at_risk(both));
        at_risk.retain(|&it| is_needed[graphs.old.leaf_of(it)]);
        let mut lost = BTreeSet::from_iter(dropped.iter().copied());
        let mut successors = FxHashMap::default();
        for variable in graphs.new.variables.iter() {
            if let Some(atom) = both.pairs.atoms.new[variable.leaf] {
                successors.entry(atom).or_insert(variable);
            }
        }
        let mut questions = self.renamed_inputs();
        for (atom, memories) in self.memories_by_owner() {
            // Another equation may have a `pre` like one of these, but that does not keep this one's state.
            let kept = self.matches.classes_taken(both, memories.new.iter().copied());
            let has_left = |&it: &u32| at_risk.contains(&it) && !kept.contains(&both.old_class(it));
            let left = Vec::from_iter(memories.old.iter().copied().filter(has_left));
            if left.is_empty() {
                continue;
            } else if self.has_other_delays((atom, &memories), &left, dropped) {
                left.iter().for_each(|memory| _ = lost.remove(memory));
                continue;
            }
            lost.extend(&left);
            let variable = successors[&atom];
            if both.answers.answer(variable.leaf).is_none()
                && both.is_live.new[variable.leaf]
                && let Some(memory) = self.first_unread(variable.leaf, &left)
            {
                let reason = Reason::Loses(graphs.old.label(memory));
                questions.push(Question { name: variable.path.clone(), reason });
            }
        }
        lost.extend(self.fewer_twins());
        questions.extend(self.stand_ins(&Vec::from_iter(lost)));
        questions.extend(self.bypasses());
        questions.extend(self.takeovers());
        questions
    }

    /// New state in an equation that has ceased to read an old variable with state, or that was one half of a lock.
    /// That state is not lost while anything else reads it, but what it held for this equation may be.
    fn bypasses(&self) -> Vec<Question> {
        let (graphs, atoms) = (self.both.graphs.each_ref(), self.both.pairs.atoms.each_ref());
        if !self.pres().any(|it| self.is_unexplained(it)) {
            return Vec::new();
        }
        let pres = (0..graphs.old.memories.len() as u32).filter(|&it| !graphs.old.is_arrow(it));
        let has_state = graphs.old.downstream(pres.map(|it| graphs.old.leaf_of(it)));
        let mut questions = Vec::new();
        for variable in graphs.new.variables.iter().filter(|it| self.both.is_live.new[it.leaf]) {
            let Some(old) = self.both.pairs.variables[variable.leaf] else { continue };
            let mut held = equation(graphs.old, atoms.old, old).atoms;
            held.retain(|&it| has_state[it]);
            if held.is_empty() {
                continue;
            }
            let mut read = equation(graphs.new, atoms.new, variable.leaf);
            let is_open = |&it: &u32| !graphs.new.is_arrow(it) && self.is_unexplained(it);
            let unread = held.difference(&read.atoms).min();
            if unread.is_some() {
                read.memories.extend(graphs.new.reach(vec![variable.leaf], |_| None).memories);
            }
            read.memories.retain(is_open);
            let is_half = |it: &&Leaf| equation(graphs.old, atoms.old, **it).atoms.contains(&old);
            let half = || held.iter().filter(|_| !read.memories.is_empty()).filter(is_half).min();
            let Some(unread) = unread.or_else(half).and_then(|&it| graphs.old.variable(it)) else {
                continue;
            };
            questions.extend(read.memories.into_iter().map(|it| Question {
                name: graphs.new.name_for_value(it),
                reason: Reason::MayReplace(format!("`{}`", unread.path)),
            }));
        }
        questions
    }

    /// A new lock or count that feeds what an old one fed, and reads one of its inputs, may have taken over from it,
    /// whichever `pre`s remain. Only one with a delay on each side is a mere neighbour, such as a new section.
    fn takeovers(&self) -> Vec<Question> {
        let (both, Both { old, new }) = (&self.both, &self.both.graphs);
        let mut open = Vec::from_iter(self.pres().filter(|&it| self.is_unexplained(it)));
        let own_loops = LazyCell::new(|| new.loops(|it| self.is_new(it)));
        open.retain(|&it| own_loops[new.leaf_of(it)].is_some());
        if open.is_empty() {
            return Vec::new();
        }
        let (is_fed, loops) =
            (new.downstream(open.iter().map(|&it| new.leaf_of(it))), old.loops(|_| true));
        let looped = Vec::from_iter(
            (0..old.memories.len() as u32)
                .filter(|&it| !old.is_arrow(it))
                .map(|it| old.leaf_of(it))
                .filter(|&it| loops[it].is_some()),
        );
        let is_held = old.downstream(looped.iter().copied());
        let variables = new.variables.iter().filter_map(|it| {
            let was = old.variable(both.pairs.variables[it.leaf]?).filter(|it| !it.is_input)?;
            Some((Both { old: was.leaf, new: it.leaf }, was.path.clone()))
        });
        let memories = self.pres().filter_map(|it| {
            let was = self.matches.old(it)?;
            Some((
                Both { old: old.leaf_of(was), new: new.memories[it].next },
                old.name_of_memory(was),
            ))
        });
        let (served, names): (Vec<_>, Vec<_>) =
            variables.chain(memories).filter(|(it, _)| is_fed[it.new] && is_held[it.old]).unzip();
        let was_read = old.upstream(served.iter().map(|it| it.old), |_| true);
        let holders = looped.iter().copied().filter(|&it| was_read[it]);
        let shared = self.shared_inputs(holders.clone());
        let is_delay = |it| matches!(new.rules[it], Rule::Memory(_));
        let readers = |leaf| new.readers(leaf).iter().copied().filter(|&it| !is_delay(it));
        let reads_now = FxHashSet::from_iter(nearest(shared.clone(), usize::MAX, readers));
        let reads = new.downstream(shared);
        let feeds = new.upstream(served.iter().map(|it| it.new), |_| true);
        let feeds_now = new.upstream(served.iter().map(|it| it.new), |it| !is_delay(it));
        let has_timer = holders.clone().any(|it| !old.reads_input(it));
        open.retain(|&it| {
            let (leaf, next) = (new.leaf_of(it), new.memories[it].next);
            feeds_now[leaf] && (reads[leaf] || has_timer || !new.reads_input(leaf))
                || feeds[leaf] && reads_now.contains(&next)
        });
        let reason = Reason::MayReplace(some_of(names.into_iter()));
        open.into_iter()
            .map(|it| Question { name: new.name_for_value(it), reason: reason.clone() })
            .collect()
    }

    /// The new model's inputs on which some old leaves depended.
    fn shared_inputs(&self, old: impl Iterator<Item = Leaf>) -> Vec<Leaf> {
        let (both, was_read) = (&self.both, self.both.graphs.old.upstream(old, |_| true));
        let is_shared =
            |&input: &Leaf| both.pairs.variables[input].is_some_and(|old| was_read[old]);
        (0..both.graphs.new.input_count).filter(is_shared).collect()
    }

    /// Whether a stream depends on a memory that starts afresh without the user's word.
    pub fn is_unexplained(&self, memory: u32) -> bool {
        self.is_new(memory) && !self.is_ordered[memory] && self.is_live(memory)
    }

    /// Old locks and counts that behave alike, and have some heirs, but fewer. Any of them may be the one that has gone.
    fn fewer_twins(&self) -> Vec<u32> {
        let (both, graph) = (&self.both, &self.both.graphs.old);
        let behaviour = |memory| both.behaviours.old[graph.leaf_of(memory)];
        let mut alike = FxHashMap::<_, (Vec<_>, usize)>::default();
        for (memory, it) in graph.memories.numbered() {
            let is_state = !graph.is_arrow(memory) && !graph.is_constant(it.of);
            if is_state && both.is_live.old[graph.leaf_of(memory)] {
                alike.entry(behaviour(memory)).or_default().0.push(memory);
            }
        }
        for old in self.pres().filter_map(|it| self.matches.old(it)) {
            alike.entry(behaviour(old)).or_default().1 += 1;
        }
        let fewer = alike.into_values().filter(|(old, heirs)| (1..old.len()).contains(heirs));
        // Plain delays are often merged, and a new one is worked out.
        let is_lock = |old: &Vec<u32>| graph.reads_itself(graph.leaf_of(old[0]), |_| true);
        fewer.map(|it| it.0).filter(is_lock).flatten().collect()
    }

    /// The first of some old memories that a new variable does not read within a tick, in any equation.
    fn first_unread(&self, variable: Leaf, old: &[u32]) -> Option<u32> {
        let read = self.both.graphs.new.reach(vec![variable], |_| None).memories;
        let read = self.matches.classes_taken(&self.both, read.into_iter());
        old.iter().copied().find(|&memory| !read.contains(&self.both.old_class(memory)))
    }

    /// The `pre`s of each equation that both models have, by the first atom of its home. Those of a call
    /// that has no partner count as its caller's. An equation that is gone takes its state with it.
    fn memories_by_owner(&self) -> BTreeMap<Leaf, Both<Vec<u32>>> {
        let (both, graphs) = (&self.both, &self.both.graphs);
        let paired = both.pairs.instances.numbered().filter_map(|(new, old)| Some((new, (*old)?)));
        let (new, old): (FxHashSet<_>, FxHashSet<_>) = paired.unzip();
        let sides = graphs.each_ref().zip(both.homes.each_ref()).zip(Both { old, new });
        let owned = sides.map(|((graph, homes), paired)| {
            let pres = (0..graph.memories.len() as u32).filter(|&memory| !graph.is_arrow(memory));
            Vec::from_iter(pres.filter_map(|memory| {
                let is_last =
                    |home: &Home| homes[home].atom.is_some() || paired.contains(&home.instance);
                let home = graph.outwards(graph.home_of_memory(memory)).find(is_last)?;
                Some((homes[&home].atom?, memory))
            }))
        });
        let mut all: BTreeMap<_, Both<Vec<_>>> = BTreeMap::new();
        owned
            .old
            .into_iter()
            .for_each(|(atom, memory)| all.entry(atom).or_default().old.push(memory));
        owned
            .new
            .into_iter()
            .for_each(|(atom, memory)| all.entry(atom).or_default().new.push(memory));
        all
    }

    /// Whether an equation only remembers something else of the last tick than it did, as when
    /// `pre (v > 80)` has become `pre (v > 60)`. `left` has the old `pre`s that it no longer has. If
    /// one of those read the equation's own past, a new one must.
    fn has_other_delays(
        &self,
        (owner, memories): (Leaf, &Both<Vec<u32>>),
        left: &[u32],
        dropped: &[u32],
    ) -> bool {
        let (graphs, pairs) = (self.both.graphs.each_ref(), &self.both.pairs);
        let class = |old: u32| self.both.old_class(old);
        let had = FxHashSet::from_iter(memories.old.iter().copied().map(class));
        let is_other =
            |&memory: &u32| self.matches.old(memory).is_none_or(|old| !had.contains(&class(old)));
        let read = graphs
            .zip(pairs.atoms.each_ref())
            .zip(Both { old: left, new: &memories.new })
            .map(|((graph, atoms), memories)| {
                graph.reach(memories.iter().map(|&it| graph.memories[it].of).collect(), |leaf| {
                    atoms[leaf]
                })
            });
        memories.new.iter().any(is_other)
            && !memories.new.iter().any(|&memory| self.is_new(memory))
            && !read.old.memories.iter().any(|memory| dropped.binary_search(memory).is_ok())
            && (read.new.atoms.contains(&owner) || !read.old.atoms.contains(&owner))
    }

    /// New state can hold what lost state held only if it reads one of the same inputs, or if neither
    /// reads any.
    fn stand_ins(&self, lost: &[u32]) -> Vec<Question> {
        let graphs = &self.both.graphs;
        let open = Vec::from_iter(self.pres().filter(|&it| self.is_unexplained(it)));
        if open.is_empty() || lost.is_empty() {
            return Vec::new();
        }
        let reads_shared = graphs
            .new
            .downstream(self.shared_inputs(lost.iter().map(|&it| graphs.old.leaf_of(it))));
        let has_lost_timer = lost.iter().any(|&it| !graphs.old.reads_input(graphs.old.leaf_of(it)));
        let may_stand_in = |&memory: &u32| {
            let leaf = graphs.new.leaf_of(memory);
            reads_shared[leaf] || has_lost_timer && !graphs.new.reads_input(leaf)
        };
        let reason =
            Reason::MayReplace(some_of(lost.iter().map(|&it| graphs.old.name_of_memory(it))));
        let ask =
            |memory| Question { name: graphs.new.name_for_value(memory), reason: reason.clone() };
        open.into_iter().filter(may_stand_in).map(ask).collect()
    }

    /// Only the user knows whether an input has a new name, or has given way to another sensor, of any type.
    fn renamed_inputs(&self) -> Vec<Question> {
        let (both, graphs) = (&self.both, &self.both.graphs);
        let kept =
            FxHashSet::from_iter((0..graphs.new.input_count).filter_map(|it| self.old_input(it)));
        let gone = Vec::from_iter((0..graphs.old.input_count).filter(|it| !kept.contains(it)));
        if gone.is_empty() {
            return Vec::new();
        }
        let reason = Reason::MayReplace(some_of(
            gone.into_iter().map(|it| graphs.old.variables[it].path.clone()),
        ));
        let is_open = |&input: &Leaf| {
            let is_answered =
                both.answers.of_leaves.get(&input).is_some_and(|it| match it.answer {
                    Answer::Afresh | Answer::Value(_) => true,
                    Answer::From(_) | Answer::AsPaired => it.is_exact,
                });
            self.old_input(input).is_none() && !is_answered
        };
        let ask = |input| Question {
            name: graphs.new.variables[input].path.clone(),
            reason: reason.clone(),
        };
        (0..graphs.new.input_count).filter(is_open).map(ask).collect()
    }

    /// The line of a row that gives a value which no input holds and no memory takes.
    pub fn idle_row(&self) -> Option<u64> {
        let graph = &self.both.graphs.new;
        let values =
            self.both.answers.of_leaves.iter().filter(|it| matches!(it.1.answer, Answer::Value(_)));
        values.clone().next()?;
        let is_taken = self.both.under_pre(self.pres().filter(|&it| !self.is_new(it)));
        let used = values.clone().filter(|&(&leaf, _)| leaf < graph.input_count || is_taken[leaf]);
        let used = FxHashSet::from_iter(used.map(|(_, told)| told.line));
        values.map(|(_, told)| told.line).filter(|line| !used.contains(line)).min()
    }

    /// State that defines a variable and does not take the value that a row gives that, although a reader's `pre` may.
    pub fn ignored_values(&self) -> Vec<Question> {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let is_given = |leaf| matches!(both.answers.answer(leaf), Some(Answer::Value(_)));
        let mut questions = Vec::new();
        for variable in graph.variables.iter().filter(|it| !it.is_input && is_given(it.leaf)) {
            let copied = graph.copied(variable.leaf).filter_map(|it| graph.variable(it));
            let inner = copied.take_while(|it| it.instance > variable.instance);
            let own = Vec::from_iter(inner.chain([variable]).map(|it| it.leaf));
            let is_end =
                |it| !own.contains(&it) && (is_given(it) || both.pairs.atoms.new[it].is_some());
            let mut read = graph.reach(vec![variable.leaf], |it| is_end(it).then_some(it)).memories;
            read.retain(|&it| !graph.is_arrow(it) && self.is_live(it));
            if read.iter().any(|&it| self.is_ordered[it] && !self.is_new(it)) {
                continue;
            }
            let is_own = |it| graph.remembered(it).is_some_and(|it| own.contains(&it.leaf));
            read.retain(|&it| self.is_unexplained(it) || is_own(it) && !both.is_named(it));
            questions.extend(read.into_iter().map(|it| Question {
                name: graph.name_for_value(it),
                reason: Reason::IgnoresValue(variable.path.clone()),
            }));
        }
        questions
    }

    /// A new stream's count of ticks begins at zero, and a renamed one's goes on. Beside a dropped stream that
    /// behaved otherwise, it could be either.
    pub fn borrowed_counts(&self) -> Vec<Question> {
        let (both, graphs) = (&self.both, &self.both.graphs);
        let kept = graphs.new.outputs.iter().filter(|&&it| both.pairs.variables[it].is_some());
        let feeds_kept = graphs.new.upstream(kept.copied(), |_| true);
        let is_open = |&memory: &u32| {
            let leaf = graphs.new.leaf_of(memory);
            let is_new_count =
                !(graphs.new.reads_input(leaf) || feeds_kept[leaf] || both.is_pinned[leaf]);
            is_new_count
                && self.is_live(memory)
                && !self.is_ordered[memory]
                && !both.is_named_as_old(memory)
        };
        let ask = |memory| {
            let old = graphs.old.name_of_memory(self.matches.old(memory)?);
            let name = graphs.new.name_of_memory(memory);
            (name != old).then(|| Question { name, reason: Reason::MayReplace(format!("`{old}`")) })
        };
        self.pres().filter(is_open).filter_map(ask).collect()
    }
}

/// The other atoms that a variable's equation reads, in any tick, and its memories.
fn equation(graph: &Graph, atoms: &Atoms, variable: Leaf) -> Reach {
    graph.reach_back(variable, |it| atoms[it].filter(|&atom| Some(atom) != atoms[variable]))
}

/// The first few names, each once.
fn some_of(names: impl Iterator<Item = String>) -> String {
    const SHOWN: usize = 3;
    let mut seen = FxHashSet::default();
    let names = Vec::from_iter(names.filter(|name| seen.insert(name.clone())));
    let shown = Vec::from_iter(names.iter().take(SHOWN).map(|name| format!("`{name}`"))).join(", ");
    match names.len().saturating_sub(SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
