//! State that the new model keeps in other values: an inverted flag, or a code that is computed or looked up.
//!
//! At many ticks of the bench, what would be carried is set beside what the new model holds itself. Unlike the
//! trial, this needs no stream that stays the same. It misses what its inputs do not reach.

use crate::bench::Bench;
use crate::classes::Class;
use crate::codes::{accumulates, holders};
use crate::graph::Graph;
use crate::mapping::Mapping;
use crate::numbered::{Both, Numbered};
use crate::{Question, Reason};
use reference::rule::Rule;
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet};
use trace::Kind;

/// About how often the states are compared in each run.
const SAMPLES: usize = 24;

/// How often each carried value met each value of the new model's own.
#[derive(Default)]
struct Meetings(BTreeMap<(u64, u64), usize>);

impl Mapping {
    pub fn translations(&self) -> Vec<Question> {
        let graph = &self.both.graphs.new;
        let doubted = self.pres().filter(|&it| self.is_doubted(it) && !self.is_new(it));
        // A new length is one to one with the old, and is no code.
        let doubted = doubted.filter(|&it| !accumulates(graph, it));
        let mut all = Vec::from_iter(doubted.map(|it| (it, Meetings::default())));
        if all.is_empty() {
            return Vec::new();
        }
        Bench::new(self).compare_states(&mut all);
        let ask = |(memory, met): (u32, Meetings)| {
            let kind = &graph.memory_kinds[memory];
            let is_translated = match kind {
                Kind::Bool => met.is_inverse(),
                // A new setting is one to one as well, but what reads it stays the same.
                _ => met.is_one_to_one() && (met.is_permuted() || self.is_read_otherwise(memory)),
            };
            let &(old, new) = met.0.keys().find(|(old, new)| is_translated && old != new)?;
            let reason = Reason::Translated(kind.format(old), kind.format(new));
            Some(Question { name: graph.name_of_memory(memory), reason })
        };
        all.into_iter().filter_map(ask).collect()
    }

    /// Whether a number meets other operands or tables than it did. A new `pre` has nothing to go by.
    fn is_read_otherwise(&self, new: u32) -> bool {
        let Some(old) = self.matches.old(new) else { return true };
        let sides = self.both.graphs.each_ref().zip(self.both.behaviours.each_ref());
        let Both { old, new } = (sides.zip(Both { old, new }))
            .map(|((graph, behaviours), memory)| company(graph, behaviours, memory));
        !old.is_subset(&new) && !new.is_subset(&old)
    }
}

/// What a number is combined with, or picks.
#[derive(PartialEq, Eq, Hash)]
enum Company {
    Operand(Class),
    Element(usize, Class),
    Entries(Vec<u64>),
}

fn company(graph: &Graph, behaviours: &Numbered<Class>, memory: u32) -> FxHashSet<Company> {
    let (holders, mut all) = (FxHashSet::from_iter(holders(graph, memory)), FxHashSet::default());
    let readers = holders.iter().flat_map(|&it| graph.readers(it));
    for &reader in readers.filter(|it| !holders.contains(it)) {
        let operands = graph.rules[reader].operands().iter().enumerate();
        let others = operands.filter(|(_, it)| !holders.contains(it));
        match &graph.rules[reader] {
            Rule::Lookup { table, .. } => all.extend([Company::Entries(table.0.to_vec())]),
            Rule::Index(_) => {
                all.extend(others.map(|(at, &it)| Company::Element(at, behaviours[it])))
            }
            _ => all.extend(others.map(|(_, &it)| Company::Operand(behaviours[it]))),
        }
    }
    all
}

impl Bench<'_> {
    fn compare_states(&mut self, all: &mut [(u32, Meetings)]) {
        let (mapping, mut stimulus) = (self.mapping, self.stimulus());
        for run in self.runs.clone() {
            self.rewind();
            let (mut next, mut stride) = (0, 0);
            for (tick, inputs) in mapping.inputs(&mut stimulus).take(run.ticks).enumerate() {
                self.interpreters.old.step(&inputs.old);
                self.interpreters.new.step(&inputs.new);
                if tick < next {
                    continue;
                }
                // An even stride would see a flasher in one phase only.
                stride = stride % (2 * run.ticks / SAMPLES) + 1;
                next += stride;
                let (carried, own) = (self.carried(), Numbered(self.interpreters.new.state()));
                for (memory, met) in all.iter_mut() {
                    if let (Ok(Ok(carried)), Ok(own)) = (&carried[*memory], own[*memory]) {
                        *met.0.entry((*carried, own)).or_default() += 1;
                    }
                }
            }
        }
    }
}

impl Meetings {
    /// Whether each value of a flag mostly met the other. Another edit of the flag may make some agree.
    fn is_inverse(&self) -> bool {
        let count = |old, new| self.0.get(&(old, new)).copied().unwrap_or(0) as f64;
        let shares = [0, 1].map(|old| count(old, 1 - old) / (count(old, 0) + count(old, 1)));
        let seen = Vec::from_iter(shares.into_iter().filter(|it| !it.is_nan()));
        seen.iter().sum::<f64>() > 0.75 * seen.len() as f64
    }

    /// Whether each value met just one, and did so again: any two series that never repeat are one to one.
    fn is_one_to_one(&self) -> bool {
        let Both { old, new } = self.values();
        old.len() == self.0.len()
            && new.len() == self.0.len()
            && 2 * self.0.len() <= self.0.values().sum()
    }

    fn is_permuted(&self) -> bool {
        let Both { old, new } = self.values();
        old == new
    }

    fn values(&self) -> Both<BTreeSet<u64>> {
        let (old, new) = self.0.keys().copied().unzip();
        Both { old, new }
    }
}
