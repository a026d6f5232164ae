//! State that the new model keeps in other values: an inverted flag, or a code that is computed or looked up.
//!
//! At many ticks of the bench, what would be carried is set beside what the new model holds itself. Unlike the
//! trial, this needs no stream that stays the same. It misses what its inputs do not reach.

use crate::bench::Bench;
use crate::codes::accumulates;
use crate::mapping::Mapping;
use crate::numbered::{Both, Numbered};
use crate::{Question, Reason};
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
        let doubted = doubted.filter(|&it| !accumulates(graph, it) || self.is_rewritten(it));
        let mut all = Vec::from_iter(doubted.map(|it| (it, Meetings::default())));
        if all.is_empty() {
            return Vec::new();
        }
        Bench::new(self).compare_states(&mut all);
        let ask = |(memory, met): (u32, Meetings)| {
            let kind = &graph.memory_kinds[memory];
            // A new `pre` has nothing to go by.
            let is_read_otherwise =
                || self.operands(memory).is_none_or(|it| self.is_read_otherwise(it));
            let is_translated = match kind {
                Kind::Bool => met.is_inverse(),
                // A new setting is one to one as well, but what reads it stays the same.
                _ => met.is_one_to_one() && (met.is_permuted() || is_read_otherwise()),
            };
            let &(old, new) = met.0.keys().find(|(old, new)| old != new)?;
            let reason = match is_translated {
                true => Reason::Translated(kind.format(old), kind.format(new)),
                false => self.is_rewritten(memory).then_some(Reason::Rewritten)?,
            };
            Some(Question { name: graph.name_of_memory(memory), reason })
        };
        all.into_iter().filter_map(ask).collect()
    }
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
