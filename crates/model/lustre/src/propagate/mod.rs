//! What the provers know of a value through variables and calls, which the checker sees one node at a
//! time: exact arithmetic on constants, and the first value of a `pre` that no `->` guards.
//!
//! `timer(0.58)` must count as many ticks as `int(0.58 / 0.02)` does. So each instance is looked at with
//! its own arguments, and gets a copy of its node if that must change.

mod changes;
mod instances;
mod released;
mod values;

use crate::diagnostic::{self, Failure};
use crate::exact::{Folded, Leaf};
use crate::{Binary, Cause, ExprId, Form, Node, NodeId, Num, Rules, Span, Unary, limits};
use changes::{Change, Changes};
use instances::{At, Instances};
use rustc_hash::FxHashMap;
use std::rc::Rc;
use values::Variables;

/// What the checker knows of a node beyond its expressions.
#[derive(Default)]
pub struct Notes {
    /// The exact value of each real [`Form::Const`], and of the table of each [`Form::Lookup`].
    pub reals: FxHashMap<ExprId, Rc<[Leaf]>>,
}

/// `nodes`, with the main one still last. `notes` has an entry for each.
pub fn propagate(
    mut nodes: Vec<Node>,
    notes: &[Notes],
    rules: Rules,
) -> diagnostic::Result<Vec<Node>> {
    if rules == Rules::V02 {
        return Ok(nodes);
    }
    let mut pass = Pass {
        nodes: &nodes,
        notes,
        rules,
        instances: Instances::new(&nodes),
        constants: FxHashMap::default(),
        rests: FxHashMap::default(),
        copies: Vec::new(),
        numbers: FxHashMap::default(),
        sight: Default::default(),
        work: 0,
        too_long: None,
    };
    if rules == Rules::V03 && nodes.iter().any(Node::has_reals) {
        pass.survey(Instances::MAIN);
    }
    let changes = pass.changes(Instances::MAIN);
    if let Some(span) = pass.too_long {
        let what = "the model has too much arithmetic on very long real constants";
        return Err(Failure::too_large(span, what, limits::FRACTION_WORK));
    }
    let copies = pass.copies;
    let main = changes::apply(nodes.remove(nodes.len() - 1), changes);
    for (of, changes) in copies {
        nodes.push(changes::apply(nodes[of as usize].clone(), changes));
    }
    nodes.push(main);
    Ok(nodes)
}

struct Pass<'a> {
    nodes: &'a [Node],
    notes: &'a [Notes],
    rules: Rules,
    instances: Instances<'a>,
    constants: FxHashMap<(At, Variables), Option<Leaf>>,
    rests: FxHashMap<At, u64>,
    sight: released::Sight,
    /// They will follow the callees that there were.
    copies: Vec<(NodeId, Changes)>,
    numbers: FxHashMap<(NodeId, Changes), NodeId>,
    /// What long fractions have cost so far, and the operation at which that passed its limit.
    work: u64,
    too_long: Option<Span>,
}

impl Pass<'_> {
    /// The exact result of the operation `at`. Earlier rules had no limit, and their models still load.
    fn operate(&mut self, at: At, a: &Leaf, op: Binary, b: &Leaf) -> Folded {
        self.work += a.extra_work() + b.extra_work();
        if self.work > limits::FRACTION_WORK && self.rules > Rules::V04 {
            self.too_long.get_or_insert(self.instances.expr(at).span);
            return None;
        }
        a.binary(op, b)
    }

    /// What must change in the node of an instance.
    fn changes(&mut self, instance: u32) -> Changes {
        let count = self.nodes[self.instances.node(instance) as usize].exprs.len() as ExprId;
        let change = |expr| Some((expr, self.change(At { instance, expr, position: 0 })?));
        (0..count).filter_map(change).collect()
    }

    fn change(&mut self, at: At) -> Option<Change> {
        let node = &self.nodes[self.instances.node(at.instance) as usize];
        let form = match node.exprs[at.expr as usize].form {
            Form::Unary(op @ Unary::Cast { from: Num::Real, .. }, a) => {
                let a = self.constant(at.scalar(a))?;
                return self.exactly(at, vec![a.bits], a.unary(op)?, op.apply(a.bits));
            }
            Form::Binary(op, a, b) if op.is_on_reals() => {
                let (a, b) = (self.constant(at.scalar(a))?, self.constant(at.scalar(b))?);
                let (exact, rounded) = (self.operate(at, &a, op, &b)?, op.apply(a.bits, b.bits));
                return self.exactly(at, vec![a.bits, b.bits], exact, rounded);
            }
            // A change on 0.3 read the first value of a new `pre` that an old `->` guards.
            Form::Pre { of, ref initial, ref ty }
                if self.rules == Rules::V03 || node.unguarded.contains(&at.expr) =>
            {
                let leaf = |position| self.first_value(At { position, ..at }, of, ty);
                let settled = Vec::from_iter((0..ty.width()).map(leaf));
                (settled != *initial).then(|| Form::Pre { of, initial: settled, ty: ty.clone() })
            }
            Form::Call { node, args, clock, restart } => {
                let callee = self.instances.callee(at, node, args);
                let changes = limits::with_stack(|| self.changes(callee));
                let node = (!changes.is_empty()).then(|| self.copy(node, changes));
                node.map(|node| Form::Call { node, args, clock, restart })
            }
            _ => None,
        };
        form.map(Change::Always)
    }

    /// For an operation on constants with these bits, if rounding gives another result.
    fn exactly(
        &mut self,
        at: At,
        operands: Vec<u64>,
        exact: Result<Leaf, Cause>,
        rounded: Result<u64, Cause>,
    ) -> Option<Change> {
        let exact = exact.map(|leaf| leaf.bits);
        if exact == rounded || (self.rules == Rules::V03 && !self.sight.operations.contains(&at)) {
            return None;
        }
        let form = exact.map_or_else(Form::Undefined, Form::Const);
        let mut ids = self.instances.expr(at).form.operands().into_iter();
        Some(match ids.all(|id| self.is_timeless(at.scalar(id))) {
            true => Change::Always(form),
            false => Change::While(operands, form),
        })
    }

    fn note(&self, at: At) -> &Notes {
        &self.notes[self.instances.node(at.instance) as usize]
    }

    fn copy(&mut self, node: NodeId, changes: Changes) -> NodeId {
        *self.numbers.entry((node, changes)).or_insert_with_key(|copy| {
            self.copies.push(copy.clone());
            (self.nodes.len() + self.copies.len() - 2) as NodeId
        })
    }
}
