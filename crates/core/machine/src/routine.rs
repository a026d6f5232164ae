//! A stage's code in the form that runs.
//!
//! ```text
//!   registers: | state | constants | loads, in order | one result for each instruction, those of links last |
//! ```
//!
//! Only state and constants belong to the stage. All stages of a controller work in the same
//! [`Registers`], which are therefore in the cache for all but the first.

use crate::op::{Arithmetic, Own};
use crate::program::Stage;
use crate::step::{self, Step, Steps};
use crate::{Instruction, Tables, Value, processor};
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;

#[derive(Clone, Debug)]
pub struct Routine {
    /// The state, and then the constants.
    kept: Box<[Value]>,
    steps: Steps,
    /// The same code in full, for rare operations and for undefined values.
    code: Box<[Instruction]>,
    /// The register of each column of the row, and then of each state's next value.
    results: Box<[u32]>,
    width: usize,
    first_result: usize,
}

/// Bits and faults lie apart, since most firings meet no fault and need not look at them.
#[derive(Clone, Debug)]
pub struct Registers {
    /// In the form that the channel's arithmetic has.
    bits: Box<[u64]>,
    /// All zero unless `faulty`.
    faults: Box<[u32]>,
    faulty: bool,
    has_dispute: bool,
    tables: Tables,
}

impl Registers {
    /// Enough for each of `routines`.
    pub fn new<'a>(routines: impl Iterator<Item = &'a Routine>, tables: Tables) -> Self {
        let count = routines.map(|it| it.first_result + it.code.len()).max().unwrap_or(0);
        Self {
            bits: vec![0; count].into(),
            faults: vec![0; count].into(),
            faulty: false,
            has_dispute: false,
            tables,
        }
    }

    /// Whether two ways to do an operation have ever differed. Nothing computed since then may be used.
    pub fn has_dispute(&self) -> bool {
        self.has_dispute
    }

    /// For hints to the cache.
    pub fn memory(&self) -> &[u64] {
        &self.bits
    }

    /// Sets the registers from `first` on.
    #[inline(always)]
    pub fn load(&mut self, first: usize, values: impl ExactSizeIterator<Item = Value> + Clone) {
        let mut faults = 0;
        for (bits, value) in self.bits[first..][..values.len()].iter_mut().zip(values.clone()) {
            *bits = processor::stored(Own::code(value.bits));
            faults |= value.fault;
        }
        if faults != 0 {
            self.load_faults(first, values);
        }
    }

    #[cold]
    fn load_faults(&mut self, first: usize, values: impl Iterator<Item = Value>) {
        self.faults[first..].iter_mut().zip(values).for_each(|(fault, it)| *fault = it.fault);
        self.faulty = true;
    }

    #[inline(always)]
    pub fn set(&mut self, register: usize, value: Value) {
        self.bits[register] = processor::stored(Own::code(value.bits));
        if !value.is_defined() {
            (self.faults[register], self.faulty) = (value.fault, true);
        }
    }

    #[inline(always)]
    fn get(&self, register: u32) -> Value {
        let fault = if self.faulty { self.faults[register as usize] } else { 0 };
        Value { bits: Own::code(self.bits[register as usize]), fault }
    }
}

impl Routine {
    pub fn new(stage: &Stage) -> Self {
        let loads = stage.reads.iter().flat_map(|read| &read.loads).map(|&(_, register)| register);
        let links = step::links(stage);
        let results = |of_links| {
            stage.code.iter().zip(&links).filter(move |it| *it.1 == of_links).map(|it| it.0.result)
        };
        let written = Vec::from_iter(loads.chain(results(false)).chain(results(true)));
        let mut kept = Vec::from_iter(stage.updates.iter().map(|&(state, _)| state));
        let mut constant = vec![true; stage.registers.len()];
        kept.iter().chain(&written).for_each(|&register| constant[register as usize] = false);
        kept.extend((0..).zip(constant).filter_map(|(register, is)| is.then_some(register)));

        let mut places = vec![0; stage.registers.len()];
        (0..).zip(kept.iter().chain(&written)).for_each(|(at, &old)| places[old as usize] = at);
        let place = |register: u32| places[register as usize];
        let results = stage.row.iter().copied().chain(stage.updates.iter().map(|&(_, from)| from));
        let renumber = |it: &Instruction| Instruction {
            result: place(it.result),
            args: it.args.map(place),
            ..*it
        };
        let code: Box<[_]> = stage.code.iter().map(renumber).collect();
        Self {
            kept: kept.iter().map(|&register| stage.registers[register as usize]).collect(),
            steps: Steps::new(&code, &links),
            results: results.map(place).collect(),
            code,
            width: stage.row.len(),
            first_result: kept.len() + written.len() - stage.code.len(),
        }
    }

    /// What a firing reads, for hints to the cache.
    pub fn memory(&self) -> (&[Value], &[Step], [&[u32]; 2]) {
        (&self.kept, &self.steps.steps, [&self.steps.terms, &self.results])
    }

    /// The code in full, which runs only now and then.
    pub fn code(&self) -> &[Instruction] {
        &self.code
    }

    /// The values that carry over from one tick to the next, in the order of the stage's updates.
    pub fn state(&mut self) -> &mut [Value] {
        &mut self.kept[..self.results.len() - self.width]
    }

    /// Begins a firing. The caller then sets the stage's loads, in order, from the register returned.
    #[inline]
    pub fn begin(&self, registers: &mut Registers) -> usize {
        if core::mem::take(&mut registers.faulty) {
            registers.faults.fill(0);
        }
        registers.load(0, self.kept.iter().copied());
        self.kept.len()
    }

    /// Runs the code, fills `row` and updates the state.
    #[inline]
    pub fn finish(&mut self, registers: &mut Registers, row: &mut [Value]) {
        let Registers { tables, bits, faulty, .. } = registers;
        if *faulty {
            self.run_from(0, registers);
        } else if let Err(undefined) = self.steps.run(&self.code, tables, bits, self.first_result) {
            self.run_from(self.first_undone(undefined), registers);
        }
        let (columns, updates) = self.results.split_at(self.width);
        row.iter_mut().zip(columns).for_each(|(value, &from)| *value = registers.get(from));
        self.kept.iter_mut().zip(updates).for_each(|(value, &from)| *value = registers.get(from));
    }

    /// Where to go on once the steps have stopped at this register. A chain has stored none of its links, and so begins again.
    #[cold]
    fn first_undone(&self, register: usize) -> usize {
        self.code
            .iter()
            .position(|it| it.result as usize + 1 == register)
            .map_or(0, |done| done + 1)
    }

    #[cold]
    fn run_from(&self, first: usize, registers: &mut Registers) {
        for &Instruction { op, result, args, site } in &self.code[first..] {
            let value = op.apply(args.map(|it| registers.get(it)), site, &registers.tables);
            registers.has_dispute |= value == Value::DISPUTED;
            registers.set(result as usize, value);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Op, Test};
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// Four states and `constants` constants, then code that mostly builds on its last result. Only results that the row
    /// leaves out can be links of a chain, so a stage that `has_chains` shows few.
    fn random_stage(rng: &mut StdRng, constants: u32, has_chains: bool) -> Stage {
        use Op::*;
        let ops = [Add, Add, Mul, Mul, Sub, Mod, Div, And, Or, Not, Select, Neg, BitOr];
        let chains = [And, Or].repeat(if has_chains { rng.random_range(0..20) } else { 0 });
        let ops = [&ops[..], &chains, &[Test::Eq, Test::Lt, Test::Ge].map(Compare)].concat();
        let first = 4 + constants;
        let end = first + rng.random_range(1..30);
        let value = |_| Value::defined(*[0, 1, 2, 3, 7, -5, i64::MAX].choose(rng).unwrap() as u64);
        let registers = (0..end).map(value).collect();
        let instruction = |result: u32| {
            let mut pick = || if rng.random() { result - 1 } else { rng.random_range(0..result) };
            let args = [pick(), pick(), pick()];
            Instruction { op: *ops.choose(rng).unwrap(), result, args, site: 2 * result }
        };
        let code = (first..end).map(instruction).collect();
        let updates = (0..4).map(|state| (state, rng.random_range(0..end))).collect();
        let share = has_chains.then(|| rng.random::<f64>().powi(3));
        let row = (first..end).filter(|_| share.is_none_or(|it| rng.random_bool(it))).collect();
        Stage { registers, reads: Vec::new(), code, row, updates }
    }

    #[test]
    fn a_chain_at_which_the_steps_stop_is_run_again_from_its_first_link() {
        let or =
            |result: u32| Instruction { op: Op::Or, result, args: [result - 1, 0, 0], site: 0 };
        let (registers, code) = (vec![Value::default(); 7], (1..7).map(or).collect());
        let routine = Routine::new(&Stage {
            registers,
            reads: vec![],
            code,
            row: vec![3, 6],
            updates: vec![],
        });
        let stops = routine.results.iter().map(|&it| routine.first_undone(it as usize));
        assert_eq!((routine.steps.steps.len(), Vec::from_iter(stops)), (2, vec![0, 3]));
    }

    #[test]
    fn a_routine_gives_what_its_instructions_give_one_by_one_with_faults_and_far_registers() {
        compare_with_instructions(false);
    }

    #[test]
    fn so_it_does_with_chains() {
        let terms = compare_with_instructions(true);
        assert!(terms > 5_000, "the cases have only {terms} terms in chains");
    }

    /// Returns how many terms its chains have had.
    fn compare_with_instructions(has_chains: bool) -> usize {
        let mut rng = StdRng::seed_from_u64(1);
        let mut terms = 0;
        for case in 0..5_000 {
            let mut stage =
                random_stage(&mut rng, if case % 250 == 0 { 65_520 } else { 3 }, has_chains);
            let mut routine = Routine::new(&stage);
            terms += routine.steps.terms.len();
            let mut registers = Registers::new([&routine].into_iter(), Tables::new());
            for _ in 0..4 {
                for Instruction { op, result, args, site } in &stage.code {
                    let args = args.map(|it| stage.registers[it as usize]);
                    stage.registers[*result as usize] = op.apply(args, *site, &Tables::new());
                }
                let mut row = vec![Value::default(); stage.row.len()];
                routine.begin(&mut registers);
                routine.finish(&mut registers, &mut row);
                let expected = stage.row.iter().map(|&it| stage.registers[it as usize]);
                assert_eq!(row, Vec::from_iter(expected), "case {case}");
                let state =
                    Vec::from_iter(stage.updates.iter().map(|it| stage.registers[it.1 as usize]));
                assert_eq!(routine.state(), state, "case {case}");
                stage.registers[..4].copy_from_slice(&state);
            }
        }
        terms
    }
}
