//! Where two readings of one text part.

use crate::{Form, Model, Span};
use rustc_hash::FxHashSet;

impl Model {
    /// A place that `other`, which was read from the same files, computes in another way. With none, the
    /// two have the same streams, state and assertions. Properties do not count.
    pub fn difference(&self, other: &Model) -> Option<Span> {
        let mains = (self.nodes.len() - 1, other.nodes.len() - 1);
        let (mut pairs, mut seen) = (vec![mains], FxHashSet::from_iter([mains]));
        while let Some((ours, theirs)) = pairs.pop() {
            let (ours, theirs) = (&self.nodes[ours], &other.nodes[theirs]);
            let [our_exprs, their_exprs] =
                [ours, theirs].map(|node| &node.exprs[..node.first_property_expr as usize]);
            for ((a, b), id) in our_exprs.iter().zip(their_exprs).zip(0..) {
                let mut form = b.form.clone();
                if let (Form::Pre { initial: a, .. }, Form::Pre { initial: b, .. }) =
                    (&a.form, &mut form)
                    && !theirs.unguarded.contains(&id)
                {
                    b.clone_from(a);
                }
                if let (Form::Call { node: a, .. }, Form::Call { node: b, .. }) =
                    (&a.form, &mut form)
                {
                    let callees = (*a as usize, std::mem::replace(b, *a) as usize);
                    pairs.extend(seen.insert(callees).then_some(callees));
                }
                if (&a.form, a.span) != (&form, b.span) {
                    return Some(a.span);
                }
            }
            let shared = our_exprs.len().min(their_exprs.len());
            if let Some(extra) = our_exprs.get(shared).or(their_exprs.get(shared)) {
                return Some(extra.span);
            }
        }
        None
    }
}
