//! Which side each `->` takes at K, and what a new memory holds if its `->` does not hide it.
//!
//! An arrow that takes its left side hides all state on its right. That is how new state begins, and
//! how old state would be lost. So it does that only if nothing old is hidden by it.

use crate::answers::Answer;
use crate::mapping::{Mapping, Source};
use crate::numbered::Numbered;
use crate::{Question, Reason};
use reference::Undefined;
use reference::rule::Rule;
use rustc_hash::FxHashMap;

/// What a leaf reads within a tick. Only `has_new_below` looks past another arrow, and only that stops
/// at an old variable.
#[derive(Clone, Copy, Default)]
pub struct Reads {
    new_memory: bool,
    /// One that starts afresh on the user's word.
    ordered_memory: bool,
    carried_memory: bool,
    /// One whose value the user gave.
    pub given_memory: bool,
    old_variable: bool,
    has_new_below: bool,
}

impl Reads {
    fn and(self, other: Self) -> Self {
        Self {
            new_memory: self.new_memory || other.new_memory,
            ordered_memory: self.ordered_memory || other.ordered_memory,
            carried_memory: self.carried_memory || other.carried_memory,
            given_memory: self.given_memory || other.given_memory,
            old_variable: self.old_variable || other.old_variable,
            has_new_below: self.has_new_below || other.has_new_below,
        }
    }
}

impl Mapping {
    /// `has_run` says that the old model has run a tick, so that none of its unclocked arrows is first.
    pub fn choose_for_arrows(&mut self, hidden: &Numbered<Reads>, has_run: bool) -> Vec<Question> {
        let mut questions = Vec::new();
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let mut is_old_flag = Numbered::new(graph.memories.len(), false);
        for (leaf, flag) in both.guards.new.flags.numbered() {
            if let (Some((arrow, _)), Some(_)) = (*flag, both.pairs.atoms.new[leaf]) {
                is_old_flag[arrow] = true;
            }
        }
        for (arrow, memory) in graph.memories.numbered().filter(|it| graph.is_arrow(it.0)) {
            let (hidden, home) = (hidden[arrow], graph.home_of_memory(arrow));
            let feeds_old = both.feeds_old[memory.value];
            let is_running = if hidden.given_memory {
                true
            } else if self.is_restarted(arrow) {
                false
            } else if is_old_flag[arrow] || hidden.carried_memory && feeds_old {
                true
            } else if both.new_home(home).atom.is_some() {
                !hidden.new_memory || hidden.old_variable && !hidden.ordered_memory
            } else {
                !hidden.new_memory && (hidden.carried_memory || feeds_old && !hidden.has_new_below)
            };
            self.is_ordered[arrow] = hidden.ordered_memory || self.is_restarted(arrow);
            // A call that had a clock may not have run, whether or not it still has one.
            let call = memory.place.instance;
            let is_clocked = graph.is_clocked(call)
                || both.pairs.instances[call].is_some_and(|old| both.graphs.old.is_clocked(old));
            self.sources[arrow] = match self.matches.of_new[arrow] {
                _ if !is_running => Source::Afresh,
                _ if hidden.given_memory => Source::Running,
                _ if has_run && !is_clocked => Source::Running,
                Some(found) => Source::Old(found.group),
                None if !is_clocked => Source::Running,
                None if !hidden.carried_memory => Source::Afresh,
                None => {
                    if both.is_live.new[memory.value] && !both.new_home(home).is_named {
                        questions.push(Question {
                            name: graph.name_of(home),
                            reason: Reason::MayNotHaveRun,
                        });
                    }
                    Source::Running
                }
            };
        }
        questions
    }

    /// What the right sides of each arrow read.
    pub fn hidden_by_arrows(&self) -> Numbered<Reads> {
        let graph = &self.both.graphs.new;
        let mut all = Numbered::new(graph.rules.len(), Reads::default());
        let mut hidden = Numbered::new(graph.memories.len(), Reads::default());
        for &leaf in &graph.order {
            let rule = &graph.rules[leaf];
            let mut reads = rule.operands().iter().fold(all[leaf], |sum, &it| sum.and(all[it]));
            if let &Rule::Memory(memory) = rule
                && !graph.is_arrow(memory)
            {
                let is_new = self.is_new(memory);
                reads = Reads {
                    new_memory: is_new,
                    ordered_memory: is_new && self.is_ordered[memory],
                    carried_memory: !is_new,
                    given_memory: self.is_given(memory),
                    old_variable: false,
                    has_new_below: is_new,
                };
            } else if let Some(guard) = self.both.guards.new.at[leaf] {
                hidden[guard.arrow] = hidden[guard.arrow].and(all[guard.right]);
                reads = Reads {
                    old_variable: reads.old_variable || reads.carried_memory,
                    has_new_below: reads.has_new_below,
                    ..guard.left.map(|left| all[left]).unwrap_or_default()
                };
            }
            if self.both.pairs.atoms.new[leaf].is_some() {
                (reads.old_variable, reads.has_new_below) = (true, false);
            }
            all[leaf] = reads;
        }
        hidden
    }

    /// A new memory behind an arrow that runs would show the zero of its type, which no run of the model
    /// shows there. It takes the left side of that arrow if it is the whole right side, and else its
    /// operand's first value. That must be a constant.
    pub fn begin_exposed(&mut self) -> Vec<Question> {
        let (both, graph, guards) = (&self.both, &self.both.graphs.new, &self.both.guards.new);
        let running = Vec::from_iter(guards.all().filter(|(_, it)| !self.is_new(it.arrow)));
        let is_exposed = graph.upstream(running.iter().map(|(_, it)| it.right), |leaf| {
            guards.at[leaf].is_none() && !matches!(graph.rules[leaf], Rule::Memory(_))
        });
        let exposed = self.pres().filter(|&it| self.is_new(it) && is_exposed[graph.leaf_of(it)]);
        let exposed = Vec::from_iter(exposed);
        if exposed.is_empty() {
            return Vec::new();
        }

        let lefts =
            running.iter().filter_map(|(_, it)| Some((graph.end_of_copies(it.right), it.left?)));
        let lefts = FxHashMap::from_iter(lefts);
        let at_start = graph.evaluate(|leaf, rule| match (guards.flags[leaf], rule) {
            (Some((_, is)), _) => Some(Ok(is.into())),
            (_, Rule::Input(_) | Rule::Memory(_)) => Some(Err(Undefined::Unknown)),
            _ if both.answers.answer(leaf) == Some(Answer::Afresh) => None,
            _ => both.pairs.atoms.new[leaf]
                .filter(|_| !graph.is_constant(leaf))
                .map(|_| Err(Undefined::Unknown)),
        });
        let mut questions = Vec::new();
        for memory in exposed {
            let it = graph.memories[memory];
            match at_start[*lefts.get(&it.value).unwrap_or(&it.of)] {
                Ok(bits) => self.sources[memory] = Source::Begun(bits),
                Err(_) if !both.is_live.new[it.value] => {}
                Err(_) => {
                    questions.push(Question {
                        name: graph.name_for_value(memory),
                        reason: Reason::Exposed,
                    });
                }
            }
        }
        questions
    }
}
