//! The parts of a model that read nothing of each other, and so may be at different ticks.

use crate::rule::{Leaf, Rule};
use crate::unfold::{Memory, Unfolded};
use lustre::{Model, Span};
use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;

/// For each of these, a number that it shares with all of its region.
pub struct Regions {
    /// The inputs, and then the outputs.
    pub columns: Vec<u32>,
    pub memories: Vec<u32>,
    /// Each assertion, by its place and its instance.
    pub asserts: Vec<((Span, u32), u32)>,
}

impl Regions {
    /// An assertion joins all that it reads.
    pub fn of(model: &Model) -> Self {
        let all = Unfolded::new(model);
        Self::new(&all, &join_with_asserts(&all))
    }

    /// An assertion joins nothing, as on the controllers.
    pub fn of_equations(model: &Model) -> Self {
        let all = Unfolded::new(model);
        Self::new(&all, &join(&all.rules, &all.memories))
    }

    fn new(all: &Unfolded, regions: &UnionFind<Leaf>) -> Self {
        let region = |leaf| regions.find(leaf);
        let columns = (0..all.input_count as Leaf).chain(all.outputs.iter().copied());
        Self {
            columns: columns.map(region).collect(),
            memories: all.memories.iter().map(|it| region(it.value)).collect(),
            asserts: all
                .asserts
                .iter()
                .map(|it| ((it.span, it.instance), region(it.holds)))
                .collect(),
        }
    }
}

/// Gives each of `Model::variables` the label of a column or a memory of its region. A variable that is made of
/// constants has the labels of all the regions that read it, which `merge` makes into one, and none if none reads it.
pub fn label_variables<T: Copy + PartialEq>(
    model: &Model,
    (columns, memories): (impl Iterator<Item = T>, impl Iterator<Item = T>),
    merge: impl Fn(T, T) -> T,
) -> Vec<Option<T>> {
    let all = Unfolded::with_distinct_variables(model);
    let joined = join_with_asserts(&all);
    let regions = Regions::new(&all, &joined);
    let known = regions.memories.into_iter().zip(memories);
    let known = FxHashMap::from_iter(known.chain(regions.columns.into_iter().zip(columns)));
    let (own, leaves) = (|leaf| known.get(&joined.find(leaf)).copied(), 0..all.rules.len() as Leaf);
    let mut labels = Vec::from_iter(leaves.clone().map(own));
    let mut open = Vec::from_iter(leaves);
    while let Some(reader) = open.pop() {
        let Some(label) = labels[reader as usize] else { continue };
        for &read in all.reads(reader).iter().filter(|&&it| own(it).is_none()) {
            let merged = labels[read as usize].map_or(label, |it| merge(it, label));
            if labels[read as usize].replace(merged) != Some(merged) {
                open.push(read);
            }
        }
    }
    all.variables(model).map(|it| labels[it as usize]).collect()
}

fn join_with_asserts(all: &Unfolded) -> UnionFind<Leaf> {
    let mut regions = join(&all.rules, &all.memories);
    for assert in &all.asserts {
        if !matches!(all.rules[assert.active as usize], Rule::Const(_)) {
            regions.union(assert.holds, assert.active);
        }
    }
    regions
}

/// Joins each leaf to those that it reads. A leaf that is made of constants alone joins nothing.
pub fn join(rules: &[Rule], memories: &[Memory]) -> UnionFind<Leaf> {
    let mut readers = vec![Vec::new(); rules.len()];
    for (leaf, rule) in (0..).zip(rules) {
        rule.reads(memories).iter().for_each(|&read| readers[read as usize].push(leaf));
    }
    let varies = |&it: &Leaf| matches!(rules[it as usize], Rule::Input(_) | Rule::Memory(_));
    let mut open = Vec::from_iter((0..rules.len() as Leaf).filter(varies));
    let mut regions = UnionFind::new(rules.len());
    while let Some(leaf) = open.pop() {
        for reader in std::mem::take(&mut readers[leaf as usize]) {
            regions.union(leaf, reader);
            open.push(reader);
        }
    }
    regions
}
