//! Whether safe values break the model's assertions or assumptions, outside which its proof says nothing.
//!
//! The assertions alone are run twice from tick 0: on some inputs, and on the same with safe values in
//! place of theirs from some tick on. An assertion that holds in the first run and fails in the second is broken
//! by the safe values. Every finding is such a run, so none is false. But the search is not complete.
//! It makes one long trial, then short random ones, and then asks a SAT solver.

mod reads;
mod solver;

pub use reads::{Assumption, assumptions};

use crate::rule::{Leaf, Rule};
use crate::unfold::Unfolded;
use crate::{Interpreter, PART_RULES, Stimulus, Value};
use lustre::{Model, PropertyKind, Span};
use petgraph::unionfind::UnionFind;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use trace::Column;

/// About how many rules are evaluated for each sort of trial.
const WORK: usize = 10_000_000;
/// The ticks of the trial on unknown inputs: up to a minute.
const LONG_TICKS: std::ops::RangeInclusive<usize> = 8..=3_000;
/// The trials on random inputs, and the ticks of each.
const TRIALS: std::ops::RangeInclusive<usize> = 16..=2_000;
const SHORT_TICKS: usize = 4;

/// A run in which safe values break an assertion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub span: Span,
    /// As `Model::describe_assertion` has it.
    pub subject: String,
    /// The inputs that the assertion reads, as they are when it fails.
    pub inputs: Vec<Witness>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    pub column: Column,
    pub bits: u64,
    pub is_substitute: bool,
}

type Row = Vec<Option<u64>>;

/// What stands in for inputs that lack a reading. Inputs go by their positions in `Model::inputs`.
pub struct Substitutes {
    /// Each input's safe value, if it has one.
    pub safe: Vec<Option<u64>>,
    /// For each flag that is false while a safe value stands in, the input that it speaks of.
    pub flagged: BTreeMap<usize, usize>,
}

impl Substitutes {
    /// The input whose lack of a reading gives this input another value, and that value.
    fn of(&self, input: usize) -> Option<(usize, u64)> {
        match self.flagged.get(&input) {
            Some(&sensor) => Some((sensor, 0)),
            None => Some((input, self.safe[input]?)),
        }
    }

    /// What stands in for each input, if those that `lack` a reading are substituted.
    fn taken(&self, lack: &[bool]) -> Row {
        (0..lack.len()).map(|input| self.of(input).filter(|it| lack[it.0]).map(|it| it.1)).collect()
    }
}

/// An assertion, and the inputs of the tick at which substitutes break it.
struct Found {
    assertion: usize,
    row: Row,
    is_substitute: Vec<bool>,
}

/// Any of the inputs may lack a reading at any tick, whether or not the others do.
pub fn breach(model: &Model, substitutes: &Substitutes) -> Result<Option<Breach>, lustre::Error> {
    if substitutes.safe.iter().all(Option::is_none) {
        return Ok(None);
    }
    let model = &model.with_properties();
    if model.nodes.iter().all(|node| node.asserts.is_empty()) {
        return Ok(None);
    }
    let (mut assertions, columns) = (Assertions::new(model)?, model.inputs());
    let found = match assertions.trials(model, &columns, substitutes) {
        Some(found) => Some(found),
        None => assertions.solve(model, &columns, substitutes)?,
    };
    Ok(found.map(|found| assertions.describe(found, &columns, model)))
}

/// A model without all that its assertions do not read.
struct Assertions {
    all: Unfolded,
    size: usize,
    /// For each assertion, a number that it shares with all that read any of the same leaves.
    groups: Vec<Leaf>,
    /// One for the readings, and one for the substitutes. They give each assertion's `active` and `holds`.
    interpreters: [Interpreter; 2],
    initial: Vec<Value>,
}

impl Assertions {
    fn new(model: &Model) -> Result<Self, lustre::Error> {
        let mut all = Unfolded::new(model);
        let written = &model.properties.written;
        all.asserts.retain(|it| {
            written.get(&it.span).is_none_or(|it| it.kind == PropertyKind::Assumption)
        });
        all.outputs = all.asserts.iter().flat_map(|it| [it.active, it.holds]).collect();
        let (needed, mut groups) =
            (upstream(&all, all.outputs.clone()), UnionFind::new(all.rules.len()));
        for leaf in 0..all.rules.len() as Leaf {
            if needed.contains(&leaf) {
                all.reads(leaf).iter().for_each(|&operand| _ = groups.union(leaf, operand));
            } else {
                all.rules[leaf as usize] = Rule::Const(0);
            }
        }
        all.asserts.iter().for_each(|it| _ = groups.union(it.active, it.holds));
        let interpreter = || Interpreter::of(all.clone(), PART_RULES, model);
        let interpreters = [interpreter()?, interpreter()?];
        Ok(Self {
            size: 1 + needed.len() + all.memories.len() + all.input_count,
            groups: all.asserts.iter().map(|it| groups.find_mut(it.holds)).collect(),
            initial: interpreters[0].state(),
            interpreters,
            all,
        })
    }

    fn trials(
        &mut self,
        model: &Model,
        columns: &[Column],
        substitutes: &Substitutes,
    ) -> Option<Found> {
        let ticks = (WORK / self.size).clamp(*LONG_TICKS.start(), *LONG_TICKS.end());
        let (unknown, all) =
            (vec![None; columns.len()], substitutes.taken(&vec![true; columns.len()]));
        if let Some(found) = self.trial(std::iter::repeat_n(&unknown, ticks), (0, &all)) {
            return Some(found);
        }

        let mut stimulus = Stimulus::new([model]);
        let count = (WORK / self.size / SHORT_TICKS).clamp(*TRIALS.start(), *TRIALS.end());
        let mut trials =
            [false, true].into_iter().flat_map(|it| (0..count).map(move |trial| (it, trial)));
        trials.find_map(|(is_partial, trial)| {
            let mut row =
                || Vec::from_iter(columns.iter().map(|it| Some(stimulus.value(&it.kind))));
            // Inputs that stand still satisfy most assertions about how they may move.
            let rows = if trial % 2 == 0 {
                vec![row(); SHORT_TICKS]
            } else {
                (0..SHORT_TICKS).map(|_| row()).collect()
            };
            let lacks = |_| !is_partial || stimulus.value(&trace::Kind::Bool) == 1;
            let taken = substitutes.taken(&Vec::from_iter(columns.iter().map(lacks)));
            self.trial(rows.iter(), (trial / 2 % SHORT_TICKS, &taken))
        })
    }

    fn solve(
        &mut self,
        model: &Model,
        columns: &[Column],
        substitutes: &Substitutes,
    ) -> Result<Option<Found>, lustre::Error> {
        let mut ranks = vec![0; self.all.rules.len()];
        (0..).zip(self.all.order(model)?).for_each(|(rank, leaf)| ranks[leaf as usize] = rank);
        let mut groups: BTreeMap<Leaf, Vec<usize>> = BTreeMap::new();
        self.groups
            .iter()
            .enumerate()
            .for_each(|(it, &group)| groups.entry(group).or_default().push(it));
        let search = solver::Search {
            all: &self.all,
            ranks: &ranks,
            columns,
            substitutes,
            group_count: groups.len(),
        };
        Ok(groups.par_iter().find_map_first(|(_, group)| search.run(group)))
    }

    /// The first assertion that the `safe` values break when they stand in from tick `from`, and the
    /// inputs of that tick. Readings that break one of its group are not a run that can happen.
    fn trial<'a>(
        &mut self,
        readings: impl Iterator<Item = &'a Row>,
        (from, safe): (usize, &[Option<u64>]),
    ) -> Option<Found> {
        self.interpreters.iter_mut().for_each(|it| it.set_state(&self.initial));
        let ([plain, substituted], mut void) = (&mut self.interpreters, FxHashSet::default());
        let broken = |interpreter: &mut Interpreter, row: &Row| {
            let verdicts = interpreter.step(row).outputs.as_chunks().0.iter().enumerate();
            Vec::from_iter(
                verdicts.filter(|(_, it)| **it == [Ok(1), Ok(0)]).map(|(number, _)| number),
            )
        };
        readings.enumerate().find_map(|(tick, readings)| {
            void.extend(broken(plain, readings).into_iter().map(|it| self.groups[it]));
            let row = readings
                .iter()
                .zip(safe)
                .map(|(&read, safe)| safe.filter(|_| tick >= from).or(read))
                .collect();
            let found =
                broken(substituted, &row).into_iter().find(|&it| !void.contains(&self.groups[it]));
            Some(Found {
                assertion: found?,
                row,
                is_substitute: safe.iter().map(Option::is_some).collect(),
            })
        })
    }

    fn describe(
        &self,
        Found { assertion, row, is_substitute }: Found,
        columns: &[Column],
        model: &Model,
    ) -> Breach {
        let assertion = self.all.asserts[assertion];
        let read = upstream(&self.all, vec![assertion.active, assertion.holds]);
        let witness = |input: usize| {
            let bits = row[input].filter(|_| read.contains(&(input as Leaf)))?;
            Some(Witness {
                column: columns[input].clone(),
                bits,
                is_substitute: is_substitute[input],
            })
        };
        Breach {
            span: assertion.span,
            subject: model.describe_assertion(assertion.span),
            inputs: (0..row.len()).filter_map(witness).collect(),
        }
    }
}

/// Some leaves, and all that they read at any tick.
pub(crate) fn upstream(all: &Unfolded, mut waiting: Vec<Leaf>) -> FxHashSet<Leaf> {
    let mut reached = FxHashSet::default();
    while let Some(leaf) = waiting.pop() {
        if reached.insert(leaf) {
            waiting.extend(all.reads(leaf));
        }
    }
    reached
}
