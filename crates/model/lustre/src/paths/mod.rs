//! Paths for every variable of every instance, and the numbers of memories.
//!
//! `north/points_3` is a variable of the call that defines `north`.
//!
//! A *memory* is one leaf of a `pre`, or the flag of a `->`. Memories are numbered through the main
//! node's expressions in order, with a callee's in the place of its call.

mod released;

pub use released::equation_of;

use crate::{Form, Model, Node, NodeId};
use std::collections::HashMap;
use trace::Column;

impl Model {
    /// For each node, how many of an instance's memories come before each expression's. The last
    /// element is how many it has.
    pub fn memory_offsets(&self) -> Vec<Vec<u32>> {
        let mut all: Vec<Vec<u32>> = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            let mut offsets = vec![0];
            for (id, expr) in node.exprs.iter().enumerate() {
                let count = match expr.form {
                    Form::Pre { .. } => expr.width,
                    Form::First => 1,
                    Form::Call { node, .. } => *all[node as usize].last().expect("it starts at 0"),
                    _ => 0,
                };
                offsets.push(count.saturating_add(offsets[id]));
            }
            all.push(offsets);
        }
        all
    }

    /// Each leaf of each variable of each instance: the main node's, and then each call's in turn.
    pub fn variables(&self) -> Vec<Column> {
        self.walk(|node| {
            let own = node.vars.iter().map(|var| Item::Leaves(var.columns()));
            own.chain(calls(self, node)).collect()
        })
    }

    /// The path of each instance, in the order of [`Model::variables`]. The main node's is empty.
    pub fn instances(&self) -> Vec<String> {
        let own = || Item::Leaves(vec![Column { name: String::new(), kind: trace::Kind::Bool }]);
        let all = self.walk(|node| std::iter::once(own()).chain(calls(self, node)).collect());
        all.into_iter().map(|it| it.name.trim_end_matches('/').to_owned()).collect()
    }

    /// Puts each instance's path before the names that `items` gives its node.
    fn walk(&self, items: impl Fn(&Node) -> Vec<Item>) -> Vec<Column> {
        let items: Vec<Vec<Item>> = self.nodes.iter().map(items).collect();
        let (mut all, mut path) = (Vec::new(), String::new());
        let mut stack = vec![(items[items.len() - 1].iter(), 0)];
        while let Some((rest, length)) = stack.last_mut() {
            path.truncate(*length);
            match rest.next() {
                Some(Item::Leaves(leaves)) => all.extend(leaves.iter().map(|leaf| Column {
                    name: format!("{path}{}", leaf.name),
                    kind: leaf.kind.clone(),
                })),
                Some(Item::Call(name, node)) => {
                    path.extend([name, "/"]);
                    stack.push((items[*node as usize].iter(), path.len()));
                }
                None => drop(stack.pop()),
            }
        }
        all
    }
}

enum Item {
    Leaves(Vec<Column>),
    Call(String, NodeId),
}

/// For each expression, the first variable that its equation defines.
fn targets(node: &Node) -> Vec<&str> {
    let mut targets = vec!["assert"; node.exprs.len()];
    for equation in &node.equations {
        let name = equation.targets.first().map_or("()", |&var| &node.vars[var as usize].name);
        targets[equation.exprs.start as usize..equation.exprs.end as usize].fill(name);
    }
    targets
}

/// As [`targets`], but each member of a tuple has the first variable that it defines itself.
fn homes(node: &Node) -> Vec<&str> {
    let mut homes = targets(node);
    for equation in node.equations.iter().filter(|it| it.targets.len() > 1) {
        let vars = equation.targets.iter().map(|&var| &node.vars[var as usize]);
        let names = vars.flat_map(|var| std::iter::repeat_n(&*var.name, var.ty.width() as usize));
        let names = Vec::from_iter(names);
        // The first leaf that an expression serves, and whether its leaves serve one each.
        let mut served = HashMap::from([(equation.value, (0, true))]);
        for id in equation.exprs.clone().rev() {
            let Some(&(mut first, is_leafwise)) = served.get(&id) else { continue };
            let expr = &node.exprs[id as usize];
            homes[id as usize] = names.get(first).copied().unwrap_or(homes[id as usize]);
            for operand in expr.form.operands() {
                let width = node.exprs[operand as usize].width;
                let is_member = matches!(expr.form, Form::Concat(_));
                let is_whole =
                    matches!(expr.form, Form::If { .. } | Form::Pre { .. }) && width == expr.width;
                served.insert(operand, (first, is_leafwise && (is_member || is_whole)));
                first += if is_leafwise && is_member { width as usize } else { 0 };
            }
        }
    }
    homes
}

/// The outermost call of a home goes by its name, and the others by their nodes too.
fn calls(model: &Model, node: &Node) -> Vec<Item> {
    let (mut seen, mut calls) = (HashMap::new(), Vec::new());
    let mut count = |key| *seen.entry(key).and_modify(|count| *count += 1).or_insert(1);
    for (expr, target) in node.exprs.iter().zip(homes(node)).rev() {
        let Form::Call { node: id, .. } = expr.form else { continue };
        let callee = model.nodes[id as usize].name.as_str();
        let name = match (count((target, "")) > 1).then(|| count((target, callee))) {
            None => target.to_owned(),
            Some(1) => format!("{target}/{callee}()"),
            Some(number) => format!("{target}/{callee}({number})"),
        };
        calls.push(Item::Call(name, id));
    }
    calls.reverse();
    calls
}
