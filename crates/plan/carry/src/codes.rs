//! Numbers that keep their names, while the constants that give them a meaning have changed.
//!
//! A new limit changes what a number is compared with, and a new setting what is stored in it. A new code
//! changes both, and a new unit changes the step of a count as well as its limit. Unlike the trial, this
//! needs no stream that stays the same.

use crate::classes::{Atoms, Class};
use crate::graph::{Graph, nearest};
use crate::mapping::Mapping;
use crate::numbered::{Both, Numbered};
use crate::{Question, Reason};
use lustre::Binary::{Add, Eq, Ge, Gt, Le, Lt, Ne, Sub};
use reference::rule::{Leaf, Rule};
use rustc_hash::FxHashSet;
use trace::Kind;

/// A number is followed through this many leaves each way.
const NEAREST: usize = 256;

/// The constants that one memory's number meets.
#[derive(Default)]
struct Constants {
    /// Those that it can take, each after the loose class of its condition.
    stored: FxHashSet<(Class, u64)>,
    /// Those that are added or subtracted.
    steps: FxHashSet<(Class, u64)>,
    /// Those that it is compared with, each after the first old variable that this decides.
    tested: FxHashSet<(Leaf, u64)>,
    /// It can also take a value that is not made of constants.
    is_measured: bool,
}

impl Mapping {
    pub fn recodings(&self) -> Vec<Question> {
        let (both, graphs) = (&self.both, self.both.graphs.each_ref());
        let is_recoded = |&new: &u32| {
            let Some(old) = self.matches.old(new) else { return false };
            let sides = graphs.zip(both.pairs.atoms.each_ref());
            let sides = sides.zip(both.pairs.loose_classes(graphs).each_ref());
            let Both { old, new } = (sides.zip(Both { old, new }))
                .map(|(((graph, atoms), classes), it)| Constants::of(graph, atoms, classes, it));
            old.mean_otherwise(&new)
        };
        let is_open = |&memory: &u32| {
            matches!(graphs.new.memory_kinds[memory], Kind::Int { .. } | Kind::Real)
                && self.is_live(memory)
                && !self.is_ordered[memory]
                && !both.is_named(memory)
                && !self.matches.is_certain(both, memory)
        };
        let ask = |it| Question { name: graphs.new.name_of_memory(it), reason: Reason::Renumbered };
        self.pres().filter(is_open).filter(is_recoded).map(ask).collect()
    }
}

/// Whether a constant has gone from some place, and another has come to one.
fn has_replaced(old: &FxHashSet<(u32, u64)>, new: &FxHashSet<(u32, u64)>) -> bool {
    old.difference(new).any(|gone| new.difference(old).any(|come| gone.1 != come.1))
}

/// Whether constants have only changed places. What tests for them may then look as it did.
fn has_permuted(old: &FxHashSet<(u32, u64)>, new: &FxHashSet<(u32, u64)>) -> bool {
    let [gone, come] = [(old, new), (new, old)].map(|(these, those)| {
        let replaced =
            these.difference(those).filter(|it| those.iter().any(|other| other.0 == it.0));
        FxHashSet::from_iter(replaced.map(|it| it.1))
    });
    gone.len() > 1 && gone == come
}

impl Constants {
    fn mean_otherwise(&self, new: &Self) -> bool {
        let all =
            [(&self.stored, &new.stored), (&self.steps, &new.steps), (&self.tested, &new.tested)];
        let [stored, steps, tested] = all.map(|(old, new)| has_replaced(old, new));
        if self.steps.is_empty() {
            return stored
                && (tested || has_permuted(&self.stored, &new.stored))
                && !self.is_measured;
        }
        // Only zero is the same in every unit.
        let is_scaled = all.iter().all(|(old, new)| old.intersection(new).all(|it| it.1 == 0));
        steps && (stored || tested) && is_scaled
    }

    fn of(graph: &Graph, atoms: &Atoms, loose: &Numbered<Class>, memory: u32) -> Self {
        let mut all = Self::default();
        for leaf in origins(graph, graph.leaf_of(memory)) {
            let constants = passed_on(graph, leaf).iter().filter_map(|&it| graph.constant(it));
            match graph.rules[leaf] {
                Rule::Const(_) | Rule::Copy(_) | Rule::Memory(_) => {}
                Rule::If([condition, ..]) => {
                    all.stored.extend(constants.map(|it| (loose[condition], it)));
                }
                Rule::Binary(Add(_) | Sub(_), _) => all.steps.extend(constants.map(|it| (0, it))),
                _ => all.is_measured = true,
            }
        }
        let readers = |leaf: Leaf| graph.readers(leaf).iter().copied();
        for test in holders(graph, graph.memories[memory].of).into_iter().flat_map(readers) {
            if let Rule::Binary(Eq(_) | Ne(_) | Lt(_) | Le(_) | Gt(_) | Ge(_), sides) =
                graph.rules[test]
                && let Some(constant) = sides.into_iter().find_map(|it| graph.constant(it))
            {
                let decided =
                    nearest([test], NEAREST, readers).into_iter().find_map(|it| atoms[it]);
                all.tested.insert((decided.unwrap_or(Leaf::MAX), constant));
            }
        }
        all
    }
}

/// Whether a memory's number is added to a remembered sum, as a count or a distance is.
pub fn accumulates(graph: &Graph, memory: u32) -> bool {
    let sums = |memory| {
        let is_sum = |&it: &Leaf| matches!(graph.rules[it], Rule::Binary(Add(_) | Sub(_), _));
        origins(graph, graph.leaf_of(memory)).into_iter().filter(is_sum)
    };
    let summed = nearest(sums(memory), NEAREST, |leaf| passed_on(graph, leaf).iter().copied());
    summed
        .into_iter()
        .any(|it| matches!(graph.rules[it], Rule::Memory(it) if sums(it).next().is_some()))
}

/// The leaves from which a leaf may have its number.
pub fn origins(graph: &Graph, leaf: Leaf) -> Vec<Leaf> {
    nearest([leaf], NEAREST, |leaf| passed_on(graph, leaf).iter().copied())
}

/// The leaves that may hold a leaf's number.
pub fn holders(graph: &Graph, leaf: Leaf) -> Vec<Leaf> {
    nearest([leaf], NEAREST, |leaf| {
        graph.readers(leaf).iter().copied().filter(move |&it| passed_on(graph, it).contains(&leaf))
    })
}

/// The leaves whose numbers a leaf passes on in the same code or unit.
fn passed_on(graph: &Graph, leaf: Leaf) -> &[Leaf] {
    match &graph.rules[leaf] {
        Rule::Copy(_) | Rule::Memory(_) | Rule::Binary(Add(_) | Sub(_), _) => graph.reads(leaf),
        Rule::If([_, arms @ ..]) => arms,
        _ => &[],
    }
}
