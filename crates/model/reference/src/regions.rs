//! The parts of a model that read nothing of each other, and so may be at different ticks.

use crate::rule::{Leaf, Rule};
use crate::unfold::{Memory, Unfolded};
use lustre::Model;
use petgraph::unionfind::UnionFind;

/// For each of these, a number that it shares with all of its region.
pub struct Regions {
    /// The inputs, and then the outputs.
    pub columns: Vec<u32>,
    pub memories: Vec<u32>,
    /// In the order of `Model::variables`.
    pub variables: Vec<u32>,
}

impl Regions {
    /// An assertion joins all that it reads.
    pub fn of(model: &Model) -> Self {
        let all = Unfolded::new(model);
        let mut regions = join(&all.rules, &all.memories);
        for assert in &all.asserts {
            if !matches!(all.rules[assert.active as usize], Rule::Const(_)) {
                regions.union(assert.holds, assert.active);
            }
        }
        let region = |leaf| regions.find(leaf);
        let columns = (0..all.input_count as Leaf).chain(all.outputs.iter().copied());
        Self {
            columns: columns.map(region).collect(),
            memories: all.memories.iter().map(|it| region(it.value)).collect(),
            variables: all.variables(model).map(region).collect(),
        }
    }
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
