//! The parts of two models that can be carried over at different ticks.

use crate::Carry;
use crate::mapping::Source;
use crate::names::Side;
use crate::numbered::Both;
use petgraph::unionfind::UnionFind;
use reference::rule::Leaf;

impl Carry {
    /// For the old model and the new: the region of each input, each stream and each memory, in that order. A region
    /// has all that either model, the proof or a row joins. So its new state follows from its own old state alone.
    pub fn regions(&self) -> [Vec<u32>; 2] {
        let (mapping, Both { old, new }) = (&self.mapping, &self.mapping.sides);
        let sides = [(old, 0), (new, old.rules.len() as Leaf)];
        let mut regions = UnionFind::new(old.rules.len() + new.rules.len());
        for (side, first) in sides {
            let own = reference::regions::join(&side.rules, &side.memories).into_labeling();
            (first..).zip(own).for_each(|(leaf, root)| _ = regions.union(leaf, first + root));
        }
        let mut join = |leaf: Leaf, source: Option<Leaf>| {
            source.inspect(|&source| _ = regions.union(sides[1].1 + leaf, source));
        };
        // Such a `->` only says that tick 0 is past, which holds in every region.
        let has_started = |memory: u32| {
            let clocks = old.instances[old.memories[memory].place.instance].clocks;
            self.has_run && old.is_arrow(memory) && clocks.active.or(clocks.reset).is_none()
        };
        let leaf_of = |source| match source {
            Source::Memory(memory) if has_started(memory) => None,
            Source::Memory(memory) => Some(old.leaf_of(memory)),
            Source::Variable(leaf) => Some(leaf),
            Source::Afresh | Source::Value(_) | Source::Computed => None,
        };
        for (leaf, &(_, source)) in mapping.bases().numbered() {
            join(leaf, leaf_of(source));
            join(leaf, mapping.pairs.variables[leaf]);
        }
        for (memory, &source) in self.sources.numbered() {
            join(new.leaf_of(memory), leaf_of(source));
        }
        for input in 0..new.input_count {
            join(input, mapping.answers.answer(input).and_then(|it| it.old_variable(old)));
        }
        for (&leaf, stream) in new.outputs.iter().zip(&mapping.proof.streams) {
            join(leaf, stream.map(|it| old.outputs[it]));
        }
        sides.map(|(side, first): (&Side, _)| {
            let columns = (0..side.input_count).chain(side.outputs.iter().copied());
            let leaves = columns.chain(side.all_memories().map(|it| side.leaf_of(it)));
            leaves.map(|leaf| regions.find(first + leaf)).collect()
        })
    }
}
