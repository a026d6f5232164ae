//! Which inputs and outputs each assumption ties together.

use super::upstream;
use crate::rule::Rule;
use crate::unfold::Unfolded;
use lustre::{Binary, Model, PropertyKind};
use rustc_hash::{FxHashMap, FxHashSet};

/// An `assert` or a contract's `assume`, or one operand of its outermost `and`s.
pub struct Assumption {
    /// Such as "the `assert` at model.lus:7".
    pub name: String,
    /// The positions of those that it depends on, at any tick.
    pub inputs: FxHashSet<usize>,
    pub outputs: FxHashSet<usize>,
}

pub fn assumptions(model: &Model) -> Vec<Assumption> {
    let model = &model.with_properties();
    let is_assumed = |span| {
        model.properties.written.get(&span).is_none_or(|it| it.kind == PropertyKind::Assumption)
    };
    if !model.nodes.iter().flat_map(|it| &it.asserts).any(|it| is_assumed(it.span)) {
        return Vec::new();
    }
    let (all, mut found) = (Unfolded::new(model), Vec::new());
    let outputs = FxHashMap::from_iter(all.outputs.iter().copied().zip(0..));
    for assert in all.asserts.iter().filter(|it| is_assumed(it.span)) {
        let ((file, line), subject) =
            (model.sources.locate(assert.span), model.describe_assertion(assert.span));
        let subject = if subject == "assert" { "`assert`" } else { &subject };
        let (mut waiting, mut seen) = (vec![assert.holds], FxHashSet::default());
        while let Some(leaf) = waiting.pop() {
            match all.rules[leaf as usize] {
                _ if !seen.insert(leaf) => {}
                Rule::Copy(of) => waiting.push(of),
                Rule::Binary(Binary::And, operands) => waiting.extend(operands),
                _ => {
                    let read = upstream(&all, vec![leaf, assert.active]);
                    found.push(Assumption {
                        name: format!("the {subject} at {file}:{line}"),
                        inputs: read
                            .iter()
                            .map(|&it| it as usize)
                            .filter(|&it| it < all.input_count)
                            .collect(),
                        outputs: read.iter().filter_map(|it| outputs.get(it).copied()).collect(),
                    });
                }
            }
        }
    }
    found
}
