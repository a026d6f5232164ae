//! Which assertions of the new model are old ones in other words.

use crate::Carry;
use crate::classes::{atoms, classes};
use crate::graph::Graph;
use crate::numbered::Both;
use lustre::Span;
use rustc_hash::{FxHashMap, FxHashSet};

impl Carry {
    /// Each with the old one, of which it is proved to be the same function of the inputs in some instance. One that
    /// an old assertion of the same text is proved to be is left out.
    pub fn reworded_assertions(&self) -> Vec<(Span, Span)> {
        let (mapping, none) = (&self.mapping, Default::default());
        let graphs = mapping.sides.each_ref().zip(Both { old: &self.renames, new: &none });
        let graphs = graphs.map(|(side, renames)| {
            Graph::new(&side.model.with_properties(), renames).expect("no property adds a cycle")
        });
        let Both { old, new } = &graphs;
        let inputs = (0..new.input_count).filter_map(|it| Some((it, mapping.old_input(it)?)));
        let classes = classes(graphs.each_ref(), atoms(graphs.each_ref(), inputs).each_ref(), None);
        let mut earlier = FxHashMap::<_, Vec<_>>::default();
        old.asserts
            .iter()
            .for_each(|it| earlier.entry(classes.old[it.holds]).or_default().push(it.span));

        let (mut reworded, mut same) = (Vec::new(), FxHashSet::default());
        for it in &new.asserts {
            let Some(spans) = earlier.get(&classes.new[it.holds]) else { continue };
            let text = new.model.sources.text(it.span);
            same.extend(
                spans.iter().any(|&it| old.model.sources.text(it) == text).then_some(it.span),
            );
            reworded.push((it.span, spans[0]));
        }
        reworded.retain(|it| !same.contains(&it.0));
        reworded
    }
}
