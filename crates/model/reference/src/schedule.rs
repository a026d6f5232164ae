//! Puts the rules in an order where each follows those that it reads, by depth-first search.
//!
//! The search keeps its own stack, since a chain of dependences can be as long as the model.

use crate::rule::{Leaf, Rule};
use crate::unfold::{Assert, Memory, Unfolded};
use lustre::{Cause, Diagnostic, Error, Model, Span};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

/// Leaves are slots here: first one for each constant, then one for each rule. A copy has the slot
/// of its original.
pub struct Schedule {
    pub constants: Vec<u64>,
    pub rules: Vec<Rule>,
    pub spans: Vec<Span>,
    pub memories: Vec<Memory>,
    pub asserts: Vec<Assert>,
    pub outputs: Vec<Leaf>,
}

pub fn schedule(model: &Model, mut all: Unfolded) -> Result<Schedule, Error> {
    let order = all.order(model)?;
    let (mut constants, mut constant_slots) = (Vec::new(), BTreeMap::new());
    let mut slots = vec![0; all.rules.len()];
    for (slot, rule) in slots.iter_mut().zip(&all.rules) {
        if let Rule::Const(bits) = *rule {
            *slot = *constant_slots.entry(bits).or_insert_with(|| {
                constants.push(bits);
                constants.len() as Leaf - 1
            });
        }
    }

    let (mut rules, mut spans) = (Vec::new(), Vec::new());
    for leaf in order.into_iter().map(|leaf| leaf as usize) {
        let mut rule = std::mem::replace(&mut all.rules[leaf], Rule::Const(0));
        rule.operands_mut().iter_mut().for_each(|operand| *operand = slots[*operand as usize]);
        match rule {
            Rule::Const(_) => {}
            Rule::Copy(original) => slots[leaf] = original,
            _ => {
                slots[leaf] = (constants.len() + rules.len()) as Leaf;
                rules.push(rule);
                spans.push(all.spans[leaf]);
            }
        }
    }

    let slot = |leaf: Leaf| slots[leaf as usize];
    Ok(Schedule {
        constants,
        rules,
        spans,
        memories: all
            .memories
            .iter()
            .map(|memory| Memory { next: slot(memory.next), ..*memory })
            .collect(),
        asserts: all
            .asserts
            .iter()
            .map(|assert| Assert {
                holds: slot(assert.holds),
                active: slot(assert.active),
                ..*assert
            })
            .collect(),
        outputs: all.outputs.iter().map(|&leaf| slot(leaf)).collect(),
    })
}

impl Unfolded {
    /// Every leaf, after those that it reads within a tick. Refuses a same-tick cycle, but one in a node that only
    /// properties call is made undefined. The model that runs does not have that cycle, and must not be refused for it.
    pub fn order(&mut self, model: &Model) -> Result<Vec<Leaf>, Error> {
        let running = std::cell::LazyCell::new(|| {
            let instances = (0..).zip(&self.instances).filter(|(number, it)| it.owner == *number);
            let vars = instances
                .flat_map(|(_, it)| it.vars.iter().zip(&model.nodes[it.node as usize].vars));
            FxHashSet::from_iter(vars.flat_map(|(&first, var)| first..first + var.ty.width()))
        });
        let mut cuts = Vec::new();
        let order = self.search(|leaves| {
            let leaves = Vec::from_iter(leaves);
            if leaves.iter().any(|leaf| running.contains(leaf)) {
                return Err(cycle(model, self, leaves.into_iter()));
            }
            cuts.extend(leaves.last().copied());
            Ok(())
        })?;
        drop(running);
        cuts.iter().for_each(|&it| self.rules[it as usize] = Rule::Undefined(Cause::Unsupported));
        Ok(order)
    }

    /// `on_cycle` is given the leaves of each cycle. If it lets the search go on, the last of them comes
    /// before the first, which it reads.
    fn search(
        &self,
        mut on_cycle: impl FnMut(&mut dyn Iterator<Item = Leaf>) -> Result<(), Error>,
    ) -> Result<Vec<Leaf>, Error> {
        #[derive(Clone, Copy, PartialEq)]
        enum Visit {
            Unseen,
            OnStack,
            Done,
        }
        let mut visits = vec![Visit::Unseen; self.rules.len()];
        let mut order = Vec::with_capacity(self.rules.len());
        // Each open leaf, with how many of its operands have been visited.
        let mut stack: Vec<(Leaf, usize)> = Vec::new();
        for root in 0..visits.len() {
            if visits[root] == Visit::Unseen {
                stack.push((root as Leaf, 0));
            }
            while let Some((leaf, visited)) = stack.last_mut() {
                let Some(&operand) = self.rules[*leaf as usize].operands().get(*visited) else {
                    visits[*leaf as usize] = Visit::Done;
                    order.push(*leaf);
                    stack.pop();
                    continue;
                };
                visits[*leaf as usize] = Visit::OnStack;
                *visited += 1;
                match visits[operand as usize] {
                    Visit::Unseen => stack.push((operand, 0)),
                    Visit::OnStack => {
                        let open = stack.iter().map(|open| open.0);
                        on_cycle(&mut open.skip_while(|&it| it != operand))?;
                    }
                    Visit::Done => {}
                }
            }
        }
        Ok(order)
    }
}

/// The refusal of a cycle, by the variables among its leaves.
fn cycle(model: &Model, all: &Unfolded, leaves: impl Iterator<Item = Leaf>) -> Error {
    const SHOWN: usize = 20;
    // Outputs and locals, whose leaves are their own and ascend.
    let defined = Vec::from_iter(all.instances.iter().flat_map(|instance| {
        let node = &model.nodes[instance.node as usize];
        instance.vars.iter().zip(&node.vars).skip(node.input_count as usize)
    }));
    let vars = leaves.filter_map(|leaf| {
        let &(&first, var) = defined[..defined.partition_point(|var| *var.0 <= leaf)].last()?;
        (leaf - first < var.ty.width())
            .then(|| (var.columns().swap_remove((leaf - first) as usize).name, var.span))
    });
    let (mut names, spans): (Vec<_>, Vec<_>) = vars.take(SHOWN).unzip();
    if names.len() == SHOWN {
        names.push("...".to_owned());
    }
    names.extend(names.first().cloned());
    let error = Diagnostic::error(format!("same-tick cycle: {}", names.join(" needs ")))
        .label(spans.first().copied().unwrap_or_default(), "")
        .help("put a `pre` on the cycle");
    Error::new(&[error], &model.sources)
}
