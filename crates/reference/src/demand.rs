//! The alternative with no schedule: each tick asks for the outputs, by recursion with a memo.

use crate::rule::{Leaf, Rule};
use crate::unfold::{Unfolded, unfold};
use crate::{Undefined, Value};
use std::cell::Cell;

pub struct OnDemand {
    all: Unfolded,
    memo: Vec<Cell<Option<Value>>>,
    memories: Vec<Value>,
}

impl OnDemand {
    pub fn new(model: &lustre::Model) -> Self {
        let all = unfold(model);
        let memories = all.memories.iter().map(|memory| Ok(memory.initial)).collect();
        OnDemand { memo: vec![Cell::new(None); all.rules.len()], memories, all }
    }

    pub fn step(&mut self, inputs: &[Option<u64>]) -> Vec<Value> {
        self.memo.fill(Cell::new(None));
        let outputs = self.all.outputs.iter().map(|&leaf| self.value(leaf, inputs)).collect();
        self.memories =
            self.all.memories.iter().map(|memory| self.value(memory.next, inputs)).collect();
        outputs
    }

    fn value(&self, leaf: Leaf, inputs: &[Option<u64>]) -> Value {
        let leaf = leaf as usize;
        let value = self.memo[leaf].get().unwrap_or_else(|| match &self.all.rules[leaf] {
            Rule::Input(column) => inputs[*column as usize].ok_or(Undefined::Unknown),
            Rule::Memory(memory) => self.memories[*memory as usize],
            rule => rule.evaluate(&self.all.spans[leaf], |operand| self.value(operand, inputs)),
        });
        self.memo[leaf].set(Some(value));
        value
    }
}
