//! Which of the properties' own memories go on across a change of model.
//!
//! An instance that has the same path, code, properties and state in both models has merely gone on running,
//! whatever has changed around it. So what its properties remember is still true of it. Any other instance
//! may be in a state that its past does not explain, and a property that recalled that past could be false
//! with no fault.

use crate::unfold::Unfolded;
use crate::{Interpreter, Value};
use lustre::{Expr, Form, Model, Node, NodeId};
use rustc_hash::FxHashMap;
use std::ops::Range;

impl Interpreter {
    /// Takes over what it can of the properties' own memories from `old`, which is before the same tick.
    pub fn inherit_history(&mut self, model: &Model, (old, old_model): (&Interpreter, &Model)) {
        let (mut state, old_state) = (self.state(), old.state());
        let mut twins = Twins { models: [model, old_model], known: FxHashMap::default() };
        let earlier = FxHashMap::from_iter(instances(old_model));
        for (path, (node, ours)) in instances(model) {
            let Some((_, theirs)) = earlier.get(&path).filter(|it| twins.are([node, it.0])) else {
                continue;
            };
            let pairs = ours.zip(&old_state[theirs.clone()]);
            let (own, running): (Vec<(usize, &Value)>, Vec<_>) =
                pairs.partition(|it| self.of_properties[it.0]);
            if running.iter().all(|&(memory, old)| state[memory].ok() == old.ok()) {
                own.into_iter()
                    .filter(|it| it.1.is_ok())
                    .for_each(|(memory, &old)| state[memory] = old);
            }
        }
        self.set_state(&state);
    }
}

/// The path, the node and the memories of each instance that runs. Its memories include its callees'.
fn instances(model: &Model) -> Vec<(String, (NodeId, Range<usize>))> {
    let (all, offsets) = (Unfolded::new(model).instances, model.memory_offsets());
    let running =
        (0..).zip(all).zip(model.instances()).filter(|((number, it), _)| it.owner == *number);
    Vec::from_iter(running.map(|((_, it), path)| {
        let count = *offsets[it.node as usize].last().expect("it starts at 0") as usize;
        (path, (it.node, it.first_memory..it.first_memory + count))
    }))
}

/// Whether a node of one model and a node of another differ only in where they stand in the text.
struct Twins<'a> {
    models: [&'a Model; 2],
    known: FxHashMap<[NodeId; 2], bool>,
}

impl Twins<'_> {
    fn are(&mut self, ids: [NodeId; 2]) -> bool {
        if let Some(&known) = self.known.get(&ids) {
            return known;
        }
        let [a, b] = [0, 1].map(|side| &self.models[side].nodes[ids[side] as usize]);
        let vars = |node: &Node| {
            Vec::from_iter(node.vars.iter().map(|it| (it.name.clone(), it.ty.clone())))
        };
        let equations = |node: &Node| {
            Vec::from_iter(node.equations.iter().map(|it| (it.targets.clone(), it.value)))
        };
        let are = (a.exprs.len(), a.input_count) == (b.exprs.len(), b.input_count)
            && (vars(a), equations(a)) == (vars(b), equations(b))
            && a.exprs.iter().zip(&b.exprs).all(|(a, b)| self.are_alike(a, b));
        self.known.insert(ids, are);
        are
    }

    fn are_alike(&mut self, a: &Expr, b: &Expr) -> bool {
        match (&a.form, &b.form) {
            (&Form::Call { node: ours, args, clock, restart }, &Form::Call { node, .. }) => {
                Form::Call { node, args, clock, restart } == b.form && self.are([ours, node])
            }
            (ours, theirs) => ours == theirs && a.width == b.width,
        }
    }
}
