//! How the new model's tick K differs from its tick 0, on the same inputs, whatever those are.
//!
//! New state begins at K as it would at tick 0, but what it reads may have had its first tick long ago.

use crate::codes::accumulates;
use crate::graph::{Graph, nearest};
use crate::mapping::{Mapping, Source};
use crate::numbered::Numbered;
use lustre::Binary::{And, Or};
use lustre::Unary::Not;
use reference::Undefined;
use reference::rule::{Leaf, Rule};
use rustc_hash::{FxHashMap, FxHashSet};
use trace::Kind;

/// Whether a truth value may be true only at tick 0, and whether false. Any other value may differ if either is so.
#[derive(Clone, Copy, PartialEq)]
struct Shift {
    up: bool,
    down: bool,
}

impl Shift {
    const NONE: Self = Self { up: false, down: false };
    const ANY: Self = Self { up: true, down: true };

    fn flipped(self) -> Self {
        Self { up: self.down, down: self.up }
    }

    fn or(self, other: Self) -> Self {
        Self { up: self.up || other.up, down: self.down || other.down }
    }
}

/// For each leaf that has one of two values at some tick, those, in order. They are equal if it is certain.
struct Known(Numbered<Option<[u64; 2]>>);

impl Known {
    fn new(graph: &Graph, memory: impl Fn(u32) -> Option<u64>) -> Self {
        let mut all = Numbered::new(graph.rules.len(), None);
        for &leaf in &graph.order {
            all[leaf] = match &graph.rules[leaf] {
                Rule::Input(_) => None,
                &Rule::Memory(it) => memory(it).map(|bits| [bits; 2]),
                rule => outcomes(rule, &all),
            };
        }
        Self(all)
    }

    fn certain(&self, leaf: Leaf) -> Option<u64> {
        self.0[leaf].filter(|it| it[0] == it[1]).map(|it| it[0])
    }
}

/// A rule's value depends on its first operand and on one other at most, so four cases cover it.
fn outcomes(rule: &Rule, known: &Numbered<Option<[u64; 2]>>) -> Option<[u64; 2]> {
    let [a, b, c, d] = [[0, 0], [0, 1], [1, 0], [1, 1]].map(|[first, other]| {
        let value = |leaf| match rule {
            _ if leaf != rule.operands()[0] => Some(known[leaf]?[other]),
            Rule::If(_) => Some(known[leaf].unwrap_or([0, 1])[first]),
            _ => Some(known[leaf]?[first]),
        };
        rule.evaluate(&lustre::Span::default(), |it| value(it).ok_or(Undefined::Unknown)).ok()
    });
    let mut all = [a?, b?, c?, d?];
    all.sort_unstable();
    Some([all[0], all[3]]).filter(|ends| all.iter().all(|it| ends.contains(it)))
}

pub struct FirstTicks<'a> {
    mapping: &'a Mapping,
    at_zero: Known,
    at_change: Known,
    /// For a leaf behind a `->`, each value with which the right side gives what the left side does.
    rests: FxHashMap<Leaf, Vec<u64>>,
}

impl<'a> FirstTicks<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        let graph = &mapping.both.graphs.new;
        let at_zero = Known::new(graph, |it| Some(graph.memories[it].initial));
        let at_change = Known::new(graph, |it| match mapping.sources[it] {
            Source::Afresh => Some(graph.memories[it].initial),
            Source::Begun(bits) | Source::Given(bits) => Some(bits),
            Source::Running => Some(0),
            Source::Old(_) | Source::WorkedOut => None,
        });
        let guards = mapping.both.guards.new.all();
        let mut waiting = Vec::from_iter(
            guards.filter_map(|(leaf, it)| Some((it.right, at_zero.certain(leaf)?))),
        );
        let mut rests = FxHashMap::<_, Vec<_>>::default();
        while let Some((leaf, bits)) = waiting.pop() {
            let known = rests.entry(leaf).or_default();
            if known.contains(&bits) {
                continue;
            }
            known.push(bits);
            match (&graph.rules[leaf], bits) {
                (&Rule::Unary(Not, it), _) => waiting.push((it, bits ^ 1)),
                (&Rule::Copy(it), _) => waiting.push((it, bits)),
                (Rule::Binary(And, both), 0) | (Rule::Binary(Or, both), 1) => {
                    waiting.extend(both.map(|it| (it, bits)));
                }
                _ => {}
            }
        }
        Self { mapping, at_zero, at_change, rests }
    }

    /// The value that a leaf is sure to have at both ticks.
    pub fn constant(&self, leaf: Leaf) -> Option<u64> {
        self.at_zero.certain(leaf).filter(|&it| self.at_change.certain(leaf) == Some(it))
    }

    /// Whether each `pre` may miss a value that tick 0 would give it, at once or by way of state that is carried.
    pub fn missed(&self, is_excused: impl Fn(Leaf) -> bool) -> Numbered<bool> {
        let (mapping, graph) = (self.mapping, &self.mapping.both.graphs.new);
        let shifts = self.shifts(&is_excused);
        // Under a `->` that starts afresh, the left side decides K. So a value that a memory begins with is not its
        // rest, and nor is a left side that only tick 0 gives, as in `q = first -> pre q`.
        let is_hidden = self.hidden(|_| true);
        let is_hidden_by_shift = self.hidden(|guard| shifts[guard] != Shift::NONE);
        let is_set = |memory| {
            let is_restless = match mapping.sources[memory] {
                Source::Begun(_) => is_hidden[graph.leaf_of(memory)],
                Source::Afresh => is_hidden_by_shift[graph.leaf_of(memory)],
                _ => false,
            };
            is_restless && shifts[graph.memories[memory].next] != Shift::NONE
                || self.is_set_only_at_zero(memory, &shifts)
        };
        // What a count goes on to is history, which no new state sees.
        let carried = mapping
            .pres()
            .filter(|&it| !mapping.is_new(it) && is_set(it) && !accumulates(graph, it));
        let carried = carried.map(|it| graph.leaf_of(it)).filter(|&it| !is_excused(it));
        let readers = |leaf| graph.readers(leaf).iter().copied().filter(|&it| !is_excused(it));
        let later = FxHashSet::from_iter(nearest(carried, usize::MAX, readers));
        graph
            .memories
            .numbered()
            .map(|(memory, it)| is_set(memory) || later.contains(&it.next))
            .collect()
    }

    /// Whether each leaf is read within a tick by the right side of a chosen guard whose `->` starts afresh.
    fn hidden(&self, is_chosen: impl Fn(Leaf) -> bool) -> Numbered<bool> {
        let (mapping, graph) = (self.mapping, &self.mapping.both.graphs.new);
        let guards = mapping.both.guards.new.all();
        let chosen = guards.filter(|&(leaf, it)| mapping.is_new(it.arrow) && is_chosen(leaf));
        graph.upstream(chosen.map(|(_, it)| it.right), |it| {
            !matches!(graph.rules[it], Rule::Memory(_))
        })
    }

    /// That of each leaf, if those that are `excused` are taken to have none.
    fn shifts(&self, is_excused: impl Fn(Leaf) -> bool) -> Numbered<Shift> {
        let graph = &self.mapping.both.graphs.new;
        let mut all = Numbered::new(graph.rules.len(), Shift::NONE);
        for &leaf in
            graph.order.iter().filter(|&&it| self.constant(it).is_none() && !is_excused(it))
        {
            let rule = &graph.rules[leaf];
            let read = rule.operands().iter().fold(Shift::NONE, |sum, &it| sum.or(all[it]));
            let shift = match *rule {
                Rule::Memory(_) => Shift::ANY,
                Rule::If([test, yes, no]) if let Some(bits) = self.constant(test) => {
                    all[if bits == 1 { yes } else { no }]
                }
                Rule::If([test, yes, no]) => {
                    let choice = match [yes, no].map(|it| self.constant(it).map(|bits| bits != 0)) {
                        [Some(true), _] | [_, Some(false)] => all[test],
                        [Some(false), _] | [_, Some(true)] => all[test].flipped(),
                        [None, None] => all[test].or(all[test].flipped()),
                    };
                    choice.or(all[yes]).or(all[no])
                }
                Rule::Copy(_) | Rule::Binary(And | Or, _) => read,
                Rule::Unary(Not, _) => read.flipped(),
                _ if read == Shift::NONE => read,
                _ => Shift::ANY,
            };
            all[leaf] = match self.at_zero.certain(leaf) {
                Some(bits) if shift != Shift::NONE => Shift { up: bits != 0, down: bits == 0 },
                _ => shift,
            };
        }
        all
    }

    /// Whether tick 0 could take a memory from its rest to a value that tick K does not give it. The reverse is
    /// only a true past, such as an edge at K.
    fn is_set_only_at_zero(&self, memory: u32, shifts: &Numbered<Shift>) -> bool {
        let graph = &self.mapping.both.graphs.new;
        let it = graph.memories[memory];
        let is_bit = |known: &Known| known.0[it.next].is_some_and(|[_, most]| most <= 1);
        let is_flag = graph.memory_kinds[memory] == Kind::Bool
            || is_bit(&self.at_zero) && is_bit(&self.at_change);
        let shift = shifts[it.next];
        let leaves = |&rest: &u64| {
            self.at_zero.certain(it.next) != Some(rest)
                && (!is_flag || if rest == 0 { shift.up } else { shift.down })
        };
        shift != Shift::NONE
            && match self.mapping.sources[memory] {
                Source::Begun(rest) => leaves(&rest),
                _ => self.rests.get(&it.value).is_none_or(|all| all.iter().any(leaves)),
            }
    }
}
