//! Where each new memory gets its first value.

use crate::answers::Answer;
use crate::comparison::Comparison;
use crate::matches::{Group, Key, Match, Matches};
use crate::numbered::{Both, Numbered};
use crate::{Question, Reason};
use reference::rule::{Leaf, Rule};
use reference::{Checkpoint, Undefined, Value};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// As at tick 0.
    Afresh,
    /// It is new, but a `->` that has run stands before it. So it starts as if it had begun one tick
    /// earlier, with these bits.
    Begun(u64),
    /// A row gives these bits to the `pre` itself.
    Given(u64),
    Old(Group),
    /// Its operand's value at K - 1.
    WorkedOut,
    /// A `->` that takes its right side.
    Running,
}

pub struct Mapping {
    pub both: Comparison,
    pub matches: Matches,
    pub sources: Numbered<Source>,
    /// Whether each memory's source is the user's word, or a cure for a stream that had ended.
    pub is_ordered: Numbered<bool>,
}

/// What a new leaf's value at K - 1 can be worked out from. The worst of its operands counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Basis {
    /// Constants, and values that the user gave.
    Given,
    /// The old model's variables and memories at K - 1.
    Old,
    Unknown,
}

/// How the user overrules the past of what a leaf reads. The last of these counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Order {
    None,
    Value,
    Afresh,
}

impl Mapping {
    /// Also gives the memories that cannot start under their `->`. `now` is a recent old state.
    pub fn new(both: Comparison, now: &Checkpoint) -> (Self, Vec<Question>) {
        let (matches, count) = (Matches::new(&both), both.graphs.new.memories.len());
        let (sources, is_ordered) =
            (Numbered::new(count, Source::Afresh), Numbered::new(count, false));
        let mut mapping = Self { both, matches, sources, is_ordered };
        let mut questions = mapping.choose_for_pres();
        mapping.cure_ended_streams(now);
        let hidden = mapping.hidden_by_arrows();
        questions.extend(mapping.choose_for_arrows(&hidden, now.last_inputs.is_some()));
        questions.extend(mapping.begin_exposed());
        questions.extend(mapping.false_starts(&hidden));
        (mapping, questions)
    }

    pub fn pres(&self) -> impl Iterator<Item = u32> + use<'_> {
        (0..self.sources.len() as u32).filter(|&memory| !self.both.graphs.new.is_arrow(memory))
    }

    pub fn is_new(&self, memory: u32) -> bool {
        matches!(self.sources[memory], Source::Afresh | Source::Begun(_))
    }

    /// Whether a stream depends on a memory.
    pub fn is_live(&self, memory: u32) -> bool {
        self.both.is_live.new[self.both.graphs.new.leaf_of(memory)]
    }

    /// Whether a stream depends on a memory whose value is neither certain nor the user's word.
    pub fn is_doubted(&self, memory: u32) -> bool {
        let is_certain = match self.sources[memory] {
            Source::Running => true,
            Source::Old(_) => self.matches.is_certain(&self.both, memory),
            _ => false,
        };
        let is_answered = self.is_ordered[memory] || self.both.is_named(memory);
        self.is_live(memory) && !is_certain && !is_answered
    }

    /// Whether the user has said what a memory's past is, whatever the old model held.
    pub fn is_given(&self, memory: u32) -> bool {
        let is_paired =
            self.matches.of_new[memory].is_some_and(|it| matches!(it.key, Key::Operand(_)));
        let remembered = self.both.graphs.new.remembered(memory);
        let told = remembered.and_then(|it| self.both.answers.of_leaves.get(&it.leaf));
        is_paired
            || self.both.answers.of_memories.contains_key(&memory)
            || self.holds_given(memory)
            || told.is_some_and(|it| matches!(it.answer, Answer::Value(_)) && !it.is_passed)
    }

    /// Whether a memory is in an equation that the user starts afresh, or in one of its calls.
    pub fn is_restarted(&self, memory: u32) -> bool {
        let graph = &self.both.graphs.new;
        let mut homes = graph.outwards(graph.home_of_memory(memory));
        homes.any(|home| self.both.new_home(home).is_afresh) && !self.is_given(memory)
    }

    /// The old leaf that has a new leaf's value at K - 1.
    pub fn old_value(&self, leaf: Leaf) -> Option<Leaf> {
        let (graphs, old) = (&self.both.graphs, self.both.pairs.atoms.new[leaf]?);
        // While an instance is not active its variables mean nothing, except to one that is not either.
        let is_clocked = graphs.each_ref().zip(Both { old, new: leaf });
        let is_clocked = is_clocked.map(|(graph, leaf)| {
            graph.variable(leaf).is_some_and(|it| graph.is_clocked(it.instance))
        });
        (is_clocked.new || !is_clocked.old).then_some(old)
    }

    /// What a new `pre` remembers. For the hold of a call that the old model had, that is its output.
    pub fn operand(&self, memory: u32) -> Leaf {
        let (graph, atoms) = (&self.both.graphs.new, &self.both.pairs.atoms.new);
        graph
            .held_output(memory)
            .filter(|&it| atoms[it].is_some() || self.holds_given(memory))
            .unwrap_or(graph.memories[memory].of)
    }

    /// Whether a memory holds an output to which the user has given a value.
    fn holds_given(&self, memory: u32) -> bool {
        let output = self.both.graphs.new.held_output(memory);
        matches!(output.and_then(|it| self.both.answers.answer(it)), Some(Answer::Value(_)))
    }

    /// Whether a memory holds the output of a call that ran at every tick until now.
    fn holds_unclocked(&self, memory: u32) -> bool {
        let Both { old, new } = &self.both.graphs;
        let output = new.held_output(memory).and_then(|it| old.variable(self.old_value(it)?));
        output.is_some_and(|it| !old.is_clocked(it.instance))
    }

    /// Asks about each that a given value should decide, and cannot.
    fn choose_for_pres(&mut self) -> Vec<Question> {
        let (bases, mut questions) = (self.bases(), Vec::new());
        let (graph, mut open) = (&self.both.graphs.new, Vec::new());
        for memory in Vec::from_iter(self.pres()) {
            if let Some(&bits) = self.both.answers.of_memories.get(&memory) {
                (self.sources[memory], self.is_ordered[memory]) = (Source::Given(bits), true);
                continue;
            }
            let (of, instance) = (graph.memories[memory].of, graph.memories[memory].place.instance);
            let (mut basis, order) = bases[of];
            let is_overruled = order != Order::None;
            if self.holds_given(memory)
                || self.matches.of_new[memory].is_none() && self.holds_unclocked(memory)
            {
                basis = bases[self.operand(memory)].0;
            }
            // A clocked memory holds its operand's value at the last active tick, which may be long ago.
            let is_known =
                basis <= if graph.is_clocked(instance) { Basis::Given } else { Basis::Old };
            let is_restarted = self.is_restarted(memory);
            self.is_ordered[memory] = is_restarted
                || order == Order::Afresh && !self.reads_old(memory)
                || is_overruled && is_known;
            self.sources[memory] = match self.matches.of_new[memory] {
                _ if is_restarted => Source::Afresh,
                Some(found) if !(is_overruled || is_known && self.has_own_past(memory, found)) => {
                    Source::Old(found.group)
                }
                _ if is_known && (is_overruled || !graph.is_clocked(instance)) => Source::WorkedOut,
                _ => Source::Afresh,
            };
            let is_open = self.is_new(memory) && !self.is_ordered[memory];
            let has_past = self.matches.of_new[memory].is_some()
                || graph.is_clocked(instance)
                || order == Order::Afresh;
            if is_open && is_overruled && has_past && self.is_live(memory) {
                questions.push(Question {
                    name: graph.name_for_value(memory),
                    reason: Reason::PartlyGiven,
                });
            }
            open.extend((is_open && !is_overruled).then_some(memory));
        }
        if !open.is_empty() {
            self.match_loosely(open);
        }
        questions
    }

    /// Whether a `pre` reads an old variable, input or `pre` that does not start afresh. It may then hold another's lock.
    fn reads_old(&self, memory: u32) -> bool {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let is_afresh = |it| both.answers.answer(it) == Some(Answer::Afresh);
        let is_told =
            |it| matches!(both.answers.answer(it), Some(Answer::Afresh | Answer::Value(_)));
        let read = graph.reach(vec![graph.memories[memory].of], |it| {
            (is_told(it) || both.pairs.atoms.new[it].is_some()).then_some(it)
        });
        // A new lock sees no past of its inputs, with or without a row.
        let is_lock = read.memories.contains(&memory);
        let has_past = |it| it >= graph.input_count || !is_lock;
        read.atoms.iter().any(|&it| has_past(it) && !is_afresh(it) && !graph.is_constant(it))
            || read
                .memories
                .iter()
                .any(|&it| !graph.is_arrow(it) && self.earlier_group(it).is_some())
    }

    /// Whether a memory that only has a twin should rather be worked out from the variables that it reads.
    /// Twins differ if an earlier change began one afresh. But those variables must be what they were.
    fn has_own_past(&self, memory: u32, found: Match) -> bool {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let it = &graph.memories[memory];
        matches!(found.key, Key::Behaviour { .. })
            && !both.is_pinned[it.value]
            && !graph.is_clocked(it.place.instance)
            && self.reads_unchanged(memory)
    }

    /// Whether the old variables that a `pre` reads behave as they did.
    fn reads_unchanged(&self, memory: u32) -> bool {
        let (both, atoms) = (&self.both, &self.both.pairs.atoms.new);
        let is_unchanged = |leaf| {
            atoms[leaf].is_some_and(|old| both.behaviours.old[old] == both.behaviours.new[leaf])
        };
        let read =
            both.graphs.new.reach(vec![self.operand(memory)], |leaf| atoms[leaf].map(|_| leaf));
        read.atoms.into_iter().all(is_unchanged)
    }

    /// Whether a memory may begin undefined: the new model would have made that too, or the user has
    /// said so.
    pub fn may_be_undefined(&self, memory: u32) -> bool {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        self.matches.is_certain(both, memory)
            || self.sources[memory] == Source::WorkedOut && self.reads_unchanged(memory)
            || both.answer_for(memory).is_some()
            || graph.remembered(memory).is_none() && both.is_named(memory)
    }

    /// A `pre` whose operand's last value is not known keeps its value if only a constant has changed. It
    /// must read no new state, or a lock would pass to one that differs from it in name and number.
    fn match_loosely(&mut self, open: Vec<u32>) {
        let loose = self.matches.loose(&self.both);
        let (graph, atoms) = (&self.both.graphs.new, &self.both.pairs.atoms.new);
        // A `pre` comes after those that are nested in it.
        for (memory, &found) in open.into_iter().filter_map(|it| Some((it, loose.get(&it)?))) {
            let read = graph.reach(vec![graph.memories[memory].of], |leaf| atoms[leaf]).memories;
            let is_old =
                |it| !self.is_new(it) || graph.is_arrow(it) || it == memory && graph.is_hold(it);
            if read.into_iter().all(is_old) {
                self.sources[memory] = Source::Old(self.matches.add(memory, found));
            }
        }
    }

    /// For each new leaf, its basis and its order.
    fn bases(&self) -> Numbered<(Basis, Order)> {
        let graph = &self.both.graphs.new;
        let mut bases = Numbered::new(graph.rules.len(), (Basis::Given, Order::None));
        for &leaf in &graph.order {
            bases[leaf] = match (self.both.answers.answer(leaf), &graph.rules[leaf]) {
                (Some(Answer::Value(_)), _) => (Basis::Given, Order::Value),
                (Some(Answer::Afresh), _) => (Basis::Unknown, Order::Afresh),
                _ if self.old_value(leaf).is_some() => (Basis::Old, Order::None),
                (_, &Rule::Memory(memory)) if self.earlier_group(memory).is_some() => {
                    (Basis::Old, Order::None)
                }
                (_, Rule::Input(_) | Rule::Memory(_)) => (Basis::Unknown, Order::None),
                (_, rule) => rule.operands().iter().fold(bases[leaf], |all, &operand| {
                    (all.0.max(bases[operand].0), all.1.max(bases[operand].1))
                }),
            };
        }
        bases
    }

    /// The old memories that held a new one's value at K - 1.
    pub fn earlier_group(&self, memory: u32) -> Option<Group> {
        Some(self.matches.of_new[memory].filter(|_| !self.is_restarted(memory))?.group)
    }

    /// Whether each new leaf feeds a stream that has `ended`, or else one that has not. `old` has the old
    /// leaves at K - 1.
    pub fn feeds_streams(&self, old: &Numbered<Value>, ended: bool) -> Numbered<bool> {
        let graph = &self.both.graphs.new;
        let has_ended = |output: Leaf| {
            let value = self.both.pairs.variables[output].map(|it| old[it]);
            value.is_some_and(|it| it.is_err_and(|it| it != Undefined::Unknown))
        };
        graph.upstream(graph.outputs.iter().copied().filter(|&it| has_ended(it) == ended), |_| true)
    }

    /// An undefined value would stay for ever, and no edit could mend the stream that it has ended. So
    /// it starts afresh, unless the new model would have made it too.
    fn cure_ended_streams(&mut self, now: &Checkpoint) {
        let (graph, values) = (&self.both.graphs.new, self.values(now));
        let is_needed = self.feeds_streams(&values.old, true);
        let cured = Vec::from_iter(self.pres().filter(|&memory| {
            is_needed[graph.leaf_of(memory)]
                && values.memories[memory].as_ref().is_ok_and(|value| value.is_err())
                && !self.matches.is_certain(&self.both, memory)
                && !self.both.is_named(memory)
        }));
        for memory in cured {
            (self.sources[memory], self.is_ordered[memory]) = (Source::Afresh, true);
        }
    }
}
