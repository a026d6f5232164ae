//! The signs of a recoding that are left in the text when the same change also edits when a value is set.
//!
//! Old and new values are then no function of each other, so no run shows the recoding. But it has edited both
//! what gives the value and what reads it.

use crate::classes::{Class, digest};
use crate::codes::{accumulates, holders, origins};
use crate::graph::Graph;
use crate::mapping::{Mapping, Source};
use crate::numbered::{Both, Numbered};
use lustre::Binary::{Add, And, Div, Eq, Mul, Ne, Or, Shl, Shr, Sub};
use lustre::Table;
use lustre::Unary::Not;
use reference::rule::{Leaf, Rule};
use rustc_hash::FxHashSet;
use trace::Kind;

impl Mapping {
    pub fn is_rewritten(&self, memory: u32) -> bool {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        self.kept_by(memory).into_iter().any(|(leaves, kind)| {
            origins(graph, leaves.new).into_iter().any(|it| both.is_redefined(it))
                && match kind {
                    Kind::Bool => self.is_read_inverted(leaves),
                    Kind::Enum(_) => self.is_read_otherwise(leaves) || self.is_read_swapped(leaves),
                    _ if self.is_summed_otherwise(leaves) => true,
                    _ => self.is_scaled_otherwise(memory, leaves) && self.is_read_otherwise(leaves),
                }
        })
    }

    /// Whether a number meets other operands or tables than it did.
    pub fn is_read_otherwise(&self, leaves: Both<Leaf>) -> bool {
        let Both { old, new } = self.companies(leaves);
        !old.is_subset(&new) && !new.is_subset(&old)
    }

    fn companies(&self, leaves: Both<Leaf>) -> Both<FxHashSet<Company>> {
        let sides = self.both.graphs.each_ref().zip(self.both.behaviours.each_ref());
        sides.zip(leaves).map(|((graph, behaviours), leaf)| company(graph, behaviours, leaf))
    }

    /// Whether a number has more or fewer steps up or down, and does not meet just what it did. So has a count
    /// that runs the other way, and a time that has become a deadline.
    fn is_summed_otherwise(&self, leaves: Both<Leaf>) -> bool {
        let steps = self.both.graphs.each_ref().zip(leaves).map(|(graph, leaf)| {
            let is_negative = |&it: &Leaf| graph.constant(it).is_some_and(|bits| (bits as i64) < 0);
            let mut steps = [0; 2];
            for leaf in origins(graph, leaf) {
                if let Rule::Binary(op @ (Add(_) | Sub(_)), sides) = graph.rules[leaf] {
                    steps[usize::from(matches!(op, Sub(_)) != sides.iter().any(is_negative))] += 1;
                }
            }
            steps
        });
        let Both { old, new } = self.companies(leaves);
        steps.old != steps.new && old != new
    }

    /// What a memory remembers in each model, if both have it.
    pub fn operands(&self, new: u32) -> Option<Both<Leaf>> {
        let memories = Both { old: self.matches.old(new)?, new };
        Some(self.both.graphs.each_ref().zip(memories).map(|(graph, it)| graph.memories[it].of))
    }

    /// The leaves whose old values a memory passes to the new model.
    fn kept_by(&self, memory: u32) -> Vec<(Both<Leaf>, &Kind)> {
        let (graph, atoms) = (&self.both.graphs.new, &self.both.pairs.atoms.new);
        if self.sources[memory] != Source::WorkedOut {
            return Vec::from_iter(self.operands(memory).zip(Some(&graph.memory_kinds[memory])));
        }
        let read = graph.reach(vec![self.operand(memory)], |it| atoms[it].map(|_| it)).atoms;
        let pair = |new| Some((Both { old: atoms[new]?, new }, &graph.variable(new)?.kind));
        read.into_iter()
            .filter(|&it| self.both.answers.answer(it).is_none())
            .filter_map(pair)
            .collect()
    }

    /// Whether a number is made with other factors, tables or offsets. A sum's step is a length, and no offset.
    fn is_scaled_otherwise(&self, memory: u32, leaves: Both<Leaf>) -> bool {
        let is_sum = accumulates(&self.both.graphs.new, memory);
        let scales = self.both.graphs.each_ref().zip(leaves).map(|(graph, leaf)| {
            let constant = |sides: [Leaf; 2]| sides.into_iter().find_map(|it| graph.constant(it));
            let scale = |leaf| match graph.rules[leaf] {
                Rule::Binary(Mul(_) | Div(_) | Shl(_) | Shr(_), it) => constant(it).map(u128::from),
                Rule::Binary(Add(_) | Sub(_), it) if !is_sum => constant(it).map(u128::from),
                Rule::Lookup { ref table, .. } => Some(key_of(table)),
                _ => None,
            };
            FxHashSet::from_iter(origins(graph, leaf).into_iter().filter_map(scale))
        });
        scales.old != scales.new
    }

    /// Whether a test for one constructor now has some effect that a test for another had instead.
    fn is_read_swapped(&self, leaves: Both<Leaf>) -> bool {
        let sides = self.both.graphs.each_ref().zip(self.both.pairs.classes.each_ref()).zip(leaves);
        let Both { old, new } = sides.map(|((graph, classes), leaf)| uses(graph, classes, leaf));
        let lost = FxHashSet::from_iter(old.difference(&new).map(|it| it.0));
        new.difference(&old).any(|it| lost.contains(&it.0))
    }

    /// Whether a flag now has some effect only when false that it had only when true, or the reverse.
    fn is_read_inverted(&self, leaves: Both<Leaf>) -> bool {
        let (both, pairs) = (&self.both, &self.both.pairs);
        let sides = both.graphs.each_ref().zip(pairs.classes.each_ref()).zip(leaves);
        let Both { old, new } = sides.map(|((graph, classes), leaf)| effects(graph, classes, leaf));
        let is_flipped = |&(effect, when): &(Effect, bool)| {
            new.contains(&(effect, !when)) && !old.contains(&(effect, !when))
        };
        old.difference(&new).any(is_flipped)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Effect {
    Raises(Class),
    Picks(Class),
    Joins(Class),
}

/// What a flag helps to bring about in the equations that read it, each with the value at which it does.
fn effects(graph: &Graph, classes: &Numbered<Class>, flag: Leaf) -> FxHashSet<(Effect, bool)> {
    let (mut all, mut seen) = (FxHashSet::default(), FxHashSet::default());
    let mut waiting = Vec::from_iter(holders(graph, flag).into_iter().map(|it| (it, true)));
    while let Some((leaf, when)) = waiting.pop() {
        for &reader in graph.readers(leaf).iter().filter(|&&it| seen.insert((leaf, it, when))) {
            match graph.rules[reader] {
                _ if graph.variable(reader).is_some() => {
                    all.insert((Effect::Raises(classes[reader]), when));
                }
                Rule::If([condition, then, otherwise]) if condition == leaf => {
                    all.insert((Effect::Picks(classes[then]), when));
                    all.insert((Effect::Picks(classes[otherwise]), !when));
                }
                Rule::Binary(test @ (Eq(_) | Ne(_)), [a, b]) => {
                    let (other, when) =
                        (if a == leaf { b } else { a }, when == matches!(test, Eq(_)));
                    match graph.constant(other) {
                        Some(bits) => waiting.push((reader, when == (bits != 0))),
                        None => _ = all.insert((Effect::Picks(classes[other]), when)),
                    }
                }
                Rule::Unary(Not, _) => waiting.push((reader, !when)),
                Rule::Copy(_) | Rule::Memory(_) | Rule::If(_) | Rule::Binary(And | Or, _) => {
                    waiting.push((reader, when));
                }
                _ => {}
            }
        }
    }
    all
}

/// The effects of each test of an enum, and what the test is joined with, each with its constructor.
fn uses(
    graph: &Graph,
    classes: &Numbered<Class>,
    leaf: Leaf,
) -> FxHashSet<((Effect, bool), Class)> {
    let partners = |leaf: Leaf| {
        graph.readers(leaf).iter().filter_map(move |&reader| match graph.rules[reader] {
            Rule::Binary(op, [a, b]) => Some((reader, op, classes[if a == leaf { b } else { a }])),
            _ => None,
        })
    };
    let mut all = FxHashSet::default();
    let tests = holders(graph, leaf).into_iter().flat_map(partners);
    for (test, op, constructor) in tests.filter(|it| matches!(it.1, Eq(_) | Ne(_))) {
        let joins = partners(test).map(|it| (Effect::Joins(it.2), true));
        for (effect, when) in joins.chain(effects(graph, classes, test)) {
            all.insert(((effect, when == matches!(op, Eq(_))), constructor));
        }
    }
    all
}

/// What a number is combined with, or picks.
#[derive(PartialEq, Eq, Hash)]
enum Company {
    Operand(Class),
    Element(usize, Class),
    Table(u128),
}

fn company(graph: &Graph, behaviours: &Numbered<Class>, leaf: Leaf) -> FxHashSet<Company> {
    let (holders, mut all) = (FxHashSet::from_iter(holders(graph, leaf)), FxHashSet::default());
    let readers = holders.iter().flat_map(|&it| graph.readers(it));
    for &reader in readers.filter(|it| !holders.contains(it)) {
        let operands = graph.rules[reader].operands().iter().enumerate();
        let others = operands.filter(|(_, it)| !holders.contains(it));
        match &graph.rules[reader] {
            Rule::Lookup { table, .. } => all.extend([Company::Table(key_of(table))]),
            Rule::Index(_) => {
                all.extend(others.map(|(at, &it)| Company::Element(at, behaviours[it])))
            }
            _ => all.extend(others.map(|(_, &it)| Company::Operand(behaviours[it]))),
        }
    }
    all
}

fn key_of(table: &Table) -> u128 {
    digest(table.0.iter())
}
