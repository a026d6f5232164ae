//! A stage's code in the form that runs.
//!
//! ```text
//!   registers: | state | constants | loads, in order | one result for each step |
//! ```
//!
//! Only state and constants belong to the stage. All stages of a controller work in the same
//! [`Registers`], which are therefore in the cache for all but the first.

use crate::program::Stage;
use crate::{Instruction, Op, Test, Value};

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
    form: Form,
    op: Op,
    args: [u32; 3],
}

/// The usual operations have an arm of their own in the loop, which keeps it short. `Last` takes
/// its first argument from the step before, and so does not wait for that to pass through memory.
#[derive(Clone, Copy, Debug)]
enum Form {
    Add,
    AddLast,
    Mul,
    MulLast,
    ModLast,
    And,
    Or,
    Select,
    SelectLast,
    Eq,
    Lt,
    Other,
}

impl Form {
    fn of(op: Op, follows: bool) -> Self {
        match (op, follows) {
            (Op::Add, false) => Self::Add,
            (Op::Add, true) => Self::AddLast,
            (Op::Mul, false) => Self::Mul,
            (Op::Mul, true) => Self::MulLast,
            (Op::Mod, true) => Self::ModLast,
            (Op::And, _) => Self::And,
            (Op::Or, _) => Self::Or,
            (Op::Select, false) => Self::Select,
            (Op::Select, true) => Self::SelectLast,
            (Op::Compare(Test::Eq), _) => Self::Eq,
            (Op::Compare(Test::Lt), _) => Self::Lt,
            _ => Self::Other,
        }
    }
}

impl Step {
    /// The result for defined arguments, if it is defined. `last` is that of the step before.
    #[inline(always)]
    fn result(&self, last: u64, bits: &[u64]) -> Option<u64> {
        let first = || bits[self.args[0] as usize];
        match self.form {
            Form::Add => self.result_of(Op::Add, first(), bits),
            Form::AddLast => self.result_of(Op::Add, last, bits),
            Form::Mul => self.result_of(Op::Mul, first(), bits),
            Form::MulLast => self.result_of(Op::Mul, last, bits),
            Form::ModLast => self.result_of(Op::Mod, last, bits),
            Form::And => self.result_of(Op::And, first(), bits),
            Form::Or => self.result_of(Op::Or, first(), bits),
            Form::Select => self.result_of(Op::Select, first(), bits),
            Form::SelectLast => self.result_of(Op::Select, last, bits),
            Form::Eq => self.result_of(Op::Compare(Test::Eq), first(), bits),
            Form::Lt => self.result_of(Op::Compare(Test::Lt), first(), bits),
            Form::Other => self.result_of_any(bits),
        }
    }

    #[inline(never)]
    fn result_of_any(&self, bits: &[u64]) -> Option<u64> {
        self.result_of(self.op, bits[self.args[0] as usize], bits)
    }

    #[inline(always)]
    fn result_of(&self, op: Op, first: u64, bits: &[u64]) -> Option<u64> {
        let argument = |position: usize| bits[self.args[position] as usize];
        let value = op.compute(first, argument(1), || argument(2), 1);
        value.is_defined().then_some(value.bits)
    }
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
        let step = |(index, &Instruction { op, args, .. }): (usize, _)| {
            let follows = index > 0 && stage.code[index - 1].result == args[0];
            Step { form: Form::of(op, follows), op, args: args.map(place) }
        };
        Self {
            kept: kept.iter().map(|&register| stage.registers[register as usize]).collect(),
            steps: stage.code.iter().enumerate().map(step).collect(),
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
        let mut last = 0;
        for (index, step) in self.steps.iter().enumerate() {
            let Some(result) = step.result(last, bits) else { return index };
            (bits[self.first_result.wrapping_add(index)], last) = (result, result);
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
