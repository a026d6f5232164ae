//! A stage's code in the form that runs.
//!
//! ```text
//!   registers: | state | constants | loads, in order | one result for each step |
//! ```
//!
//! Only state and constants belong to the stage. All stages of a controller work in the same
//! [`Registers`], which are therefore in the cache for all but the first.

use crate::program::Stage;
use crate::{Op, Value};

#[derive(Clone, Debug)]
pub struct Routine {
    /// The state, and then the constants.
    kept: Box<[Value]>,
    steps: Box<[Step]>,
    /// The site of each step.
    sites: Box<[u32]>,
    /// The register of each column of the row, and then of each state's next value.
    results: Box<[u32]>,
    width: usize,
    first_result: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    op: Op,
    args: [u32; 3],
}

/// Bits and faults lie apart, since most firings meet no fault and need not look at them.
#[derive(Clone, Debug)]
pub struct Registers {
    bits: Box<[u64]>,
    /// All zero unless `faulty`.
    faults: Box<[u32]>,
    faulty: bool,
}

impl Registers {
    /// Enough for each of `routines`.
    pub fn new<'a>(routines: impl Iterator<Item = &'a Routine>) -> Self {
        let count = routines.map(|it| it.first_result + it.steps.len()).max().unwrap_or(0);
        Self { bits: vec![0; count].into(), faults: vec![0; count].into(), faulty: false }
    }

    /// For hints to the cache.
    pub fn memory(&self) -> &[u64] {
        &self.bits
    }

    #[inline(always)]
    pub fn set(&mut self, register: usize, value: Value) {
        self.bits[register] = value.bits;
        if !value.is_defined() {
            (self.faults[register], self.faulty) = (value.fault, true);
        }
    }

    #[inline(always)]
    fn get(&self, register: u32) -> Value {
        let fault = if self.faulty { self.faults[register as usize] } else { 0 };
        Value { bits: self.bits[register as usize], fault }
    }
}

impl Routine {
    pub fn new(stage: &Stage) -> Self {
        let loads = stage.reads.iter().flat_map(|read| &read.loads).map(|&(_, register)| register);
        let written = Vec::from_iter(loads.chain(stage.code.iter().map(|it| it.result)));
        let mut kept = Vec::from_iter(stage.updates.iter().map(|&(state, _)| state));
        let mut constant = vec![true; stage.registers.len()];
        kept.iter().chain(&written).for_each(|&register| constant[register as usize] = false);
        kept.extend((0..).zip(constant).filter_map(|(register, is)| is.then_some(register)));

        let mut places = vec![0; stage.registers.len()];
        (0..).zip(kept.iter().chain(&written)).for_each(|(at, &old)| places[old as usize] = at);
        let place = |register: u32| places[register as usize];
        let results = stage.row.iter().copied().chain(stage.updates.iter().map(|&(_, from)| from));
        Self {
            kept: kept.iter().map(|&register| stage.registers[register as usize]).collect(),
            steps: stage
                .code
                .iter()
                .map(|it| Step { op: it.op, args: it.args.map(place) })
                .collect(),
            results: results.map(place).collect(),
            sites: stage.code.iter().map(|it| it.site).collect(),
            width: stage.row.len(),
            first_result: kept.len() + written.len() - stage.code.len(),
        }
    }

    /// What a firing reads, for hints to the cache.
    pub fn memory(&self) -> (&[Value], &[Step], &[u32]) {
        (&self.kept, &self.steps, &self.results)
    }

    /// The values that carry over from one tick to the next, in the order of the stage's updates.
    pub fn state(&mut self) -> &mut [Value] {
        &mut self.kept[..self.results.len() - self.width]
    }

    /// Begins a firing. The caller then sets the stage's loads, in order, from the register returned.
    #[inline]
    pub fn begin(&self, registers: &mut Registers) -> usize {
        if std::mem::take(&mut registers.faulty) {
            registers.faults.fill(0);
        }
        self.kept.iter().enumerate().for_each(|(register, &value)| registers.set(register, value));
        self.kept.len()
    }

    /// Runs the code, fills `row` and updates the state.
    #[inline]
    pub fn finish(&mut self, registers: &mut Registers, row: &mut [Value]) {
        let done = if registers.faulty { 0 } else { self.run_while_defined(&mut registers.bits) };
        if done < self.steps.len() {
            self.run_from(done, registers);
        }
        let (columns, updates) = self.results.split_at(self.width);
        row.iter_mut().zip(columns).for_each(|(value, &from)| *value = registers.get(from));
        self.kept.iter_mut().zip(updates).for_each(|(value, &from)| *value = registers.get(from));
    }

    /// Stops before the first step whose result is undefined, and returns how many it has run.
    fn run_while_defined(&self, bits: &mut [u64]) -> usize {
        for (&Step { op, args: [a, b, c] }, result) in self.steps.iter().zip(self.first_result..) {
            let value = op.compute(bits[a as usize], bits[b as usize], || bits[c as usize], 1);
            if !value.is_defined() {
                return result - self.first_result;
            }
            bits[result] = value.bits;
        }
        self.steps.len()
    }

    #[cold]
    fn run_from(&self, first: usize, registers: &mut Registers) {
        for (index, step) in self.steps.iter().enumerate().skip(first) {
            let value = step.op.apply(step.args.map(|it| registers.get(it)), self.sites[index]);
            registers.set(self.first_result + index, value);
        }
    }
}
