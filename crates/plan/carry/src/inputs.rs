//! The new model's inputs after a change, from those that the old model has at the same ticks.

use crate::mapping::Mapping;

pub struct Inputs {
    /// For each new input, the value that the change has left it with, until it is given another.
    pub held: Vec<Option<u64>>,
    /// The old inputs of the last tick.
    last: Option<Vec<Option<u64>>>,
}

impl Inputs {
    /// `held` is that of the carried state. An old input that is not `is_set` is given a value at every tick, so
    /// its row has no say.
    pub fn new(mapping: &Mapping, held: &[Option<u64>], is_set: &[bool]) -> Self {
        let held = (0..).zip(held).map(|(input, held)| {
            let old = mapping.old_input(input);
            let holds = old.is_none_or(|it| is_set[it as usize] && mapping.is_told(input));
            holds.then(|| held.unwrap_or(mapping.sides.new.variables[input].kind.zero()))
        });
        Self { held: held.collect(), last: None }
    }

    /// Those of the next tick. An old input that moves has been set again.
    pub fn next(&mut self, mapping: &Mapping, old: &[Option<u64>]) -> Vec<Option<u64>> {
        let last = self.last.replace(old.to_vec());
        let input = |(input, held): (u32, &mut Option<u64>)| {
            let given = mapping.input(input, old);
            held.take_if(|_| last.as_ref().is_some_and(|it| mapping.input(input, it) != given));
            held.or(given.flatten())
        };
        (0..).zip(&mut self.held).map(input).collect()
    }
}
