//! The code of a controller's stages, in the form that runs.
//!
//! ```text
//!   registers: | state | constants | loads, in order | one result for each instruction, those of links last |
//! ```
//!
//! Only state and constants belong to a stage. All stages work in the same registers, which are therefore in the cache
//! for all but the first. Stages of one shape share their steps too, and a control table has few shapes.

use crate::op::{Arithmetic, Own};
use crate::program::Stage;
use crate::step::{self, Step};
use crate::{Instruction, Row, RowMut, Span, Tables, Value, Words, processor};
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

#[derive(Clone, Debug)]
pub struct Tape {
    /// Each stage's state, and then its constants.
    kept: Words,
    steps: Box<[Step]>,
    terms: Box<[u32]>,
    /// The register of each column of a row, and then of each state's next value.
    results: Box<[u32]>,
    /// The same code in full, for rare operations and for undefined values.
    code: Box<[Instruction]>,
    registers: Registers,
}

/// One stage's part of each of a tape's tables.
#[derive(Clone, Copy, Debug)]
pub struct Routine {
    kept: Span,
    steps: Span,
    terms: Span,
    results: Span,
    code: Span,
    states: u32,
    first_result: u32,
}

/// Bits and faults lie apart, since most firings meet no fault and need not look at them.
#[derive(Clone, Debug)]
struct Registers {
    /// In the form that the channel's arithmetic has.
    bits: Box<[u64]>,
    /// All zero unless `faulty`.
    faults: Box<[u32]>,
    faulty: bool,
    has_dispute: bool,
    tables: Tables,
}

impl Registers {
    #[inline(always)]
    fn set(&mut self, register: usize, value: Value) {
        self.bits[register] = processor::stored(Own::code(value.bits));
        if !value.is_defined() {
            core::hint::cold_path();
            (self.faults[register], self.faulty) = (value.fault, true);
        }
    }

    /// Sets so many registers from `first` on. `column` says where each value lies in `row`.
    #[inline(always)]
    fn load(
        &mut self,
        (first, count): (usize, usize),
        row: Row,
        column: impl Fn(usize) -> usize + Copy,
    ) {
        for (at, register) in self.bits[first..][..count].iter_mut().enumerate() {
            let Some(bits) = row.plain(column(at)) else {
                return self.load_any((first, count), row, column);
            };
            *register = processor::stored(Own::code(bits));
        }
    }

    #[cold]
    #[inline(never)]
    fn load_any(
        &mut self,
        (first, count): (usize, usize),
        row: Row,
        column: impl Fn(usize) -> usize,
    ) {
        (0..count).for_each(|at| self.set(first + at, row.get(column(at))));
    }

    /// Fills a row from these registers.
    #[inline(always)]
    fn store(&self, registers: &[u32], mut row: RowMut) {
        if self.faulty {
            core::hint::cold_path();
            return row.fill(registers.iter().map(|&it| self.get(it)));
        }
        row.fill(registers.iter().map(|&it| Value::defined(Own::code(self.bits[it as usize]))));
    }

    #[inline(always)]
    fn get(&self, register: u32) -> Value {
        let fault = if self.faulty { self.faults[register as usize] } else { 0 };
        Value { bits: Own::code(self.bits[register as usize]), fault }
    }
}

/// A tape while it is being made.
#[derive(Default)]
struct Draft {
    kept: Vec<Value>,
    steps: Vec<Step>,
    terms: Vec<u32>,
    results: Vec<u32>,
    code: Vec<Instruction>,
    /// The first routine of each shape, by a sum of its registers.
    shapes: BTreeMap<u64, Routine>,
}

impl Draft {
    fn add(&mut self, stage: &Stage) -> Routine {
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
        let results = Vec::from_iter(results.map(place));
        let renumber = |it: &Instruction| Instruction {
            result: place(it.result),
            args: it.args.map(place),
            ..*it
        };
        let code = Span::push(&mut self.code, stage.code.iter().map(renumber));
        let (steps, terms) = step::compile(code.of(&self.code), &links);

        let registers = code.of(&self.code).iter().flat_map(|it| it.args).chain(results.clone());
        let shape = registers.fold(0u64, |sum, it| sum.wrapping_mul(31).wrapping_add(it.into()));
        let like = self.shapes.get(&shape);
        let routine = Routine {
            kept: Span::push(&mut self.kept, kept.iter().map(|&it| stage.registers[it as usize])),
            steps: share(&mut self.steps, like.map(|it| it.steps), steps),
            terms: share(&mut self.terms, like.map(|it| it.terms), terms),
            results: share(&mut self.results, like.map(|it| it.results), results),
            code,
            states: stage.updates.len() as u32,
            first_result: (kept.len() + written.len() - stage.code.len()) as u32,
        };
        self.shapes.insert(shape, routine);
        routine
    }
}

/// Adds a list to a table, unless it is the same as one that it is `like`.
fn share<T: PartialEq>(table: &mut Vec<T>, like: Option<Span>, list: Vec<T>) -> Span {
    like.filter(|it| it.of(table) == list).unwrap_or_else(|| Span::push(table, list))
}

impl Routine {
    /// How many values carry over from one tick to the next.
    pub fn states(&self) -> usize {
        self.states as usize
    }

    #[inline(always)]
    fn state(&self) -> core::ops::Range<usize> {
        self.kept.range().start..self.kept.range().start + self.states()
    }
}

impl Tape {
    /// With a routine for each of the `stages`.
    pub fn new<'a>(
        stages: impl Iterator<Item = &'a Stage>,
        tables: Tables,
    ) -> (Self, Vec<Routine>) {
        let mut draft = Draft::default();
        let routines = Vec::from_iter(stages.map(|stage| draft.add(stage)));
        let counts = routines.iter().map(|it| it.first_result as usize + it.code.len());
        let count = counts.max().unwrap_or(0);
        let (bits, faults) = (vec![0; count].into(), vec![0; count].into());
        let tape = Self {
            kept: Words::of(&draft.kept),
            steps: draft.steps.into(),
            terms: draft.terms.into(),
            results: draft.results.into(),
            code: draft.code.into(),
            registers: Registers { bits, faults, faulty: false, has_dispute: false, tables },
        };
        (tape, routines)
    }

    /// Whether two ways to do an operation have ever differed. Nothing computed since then may be used.
    #[inline]
    pub fn has_dispute(&self) -> bool {
        self.registers.has_dispute
    }

    /// What firings use, for hints to the cache.
    #[inline]
    pub fn memory(&self) -> ([&[u64]; 2], &[Step], [&[u32]; 2]) {
        ([&self.kept, &self.registers.bits], &self.steps, [&self.terms, &self.results])
    }

    /// All that a routine consists of, for a checksum.
    pub fn parts(&self, routine: &Routine) -> (Row<'_>, &[Step], [&[u32]; 2], &[Instruction]) {
        let Routine { kept, steps, terms, results, code, .. } = *routine;
        let lists = [terms.of(&self.terms), results.of(&self.results)];
        (self.kept.row(kept.range()), steps.of(&self.steps), lists, code.of(&self.code))
    }

    /// The values that carry over from one tick to the next, in the order of the stage's updates.
    pub fn state(&mut self, routine: &Routine) -> RowMut<'_> {
        self.kept.row_mut(routine.state())
    }

    /// Begins a firing. The caller then [loads](Self::load) the stage's reads, in order, from the register returned.
    #[inline(always)]
    pub fn begin(&mut self, routine: &Routine) -> usize {
        if core::mem::take(&mut self.registers.faulty) {
            core::hint::cold_path();
            self.registers.faults.fill(0);
        }
        let kept = self.kept.row(routine.kept.range());
        self.registers.load((0, kept.width()), kept, |at| at);
        routine.kept.len()
    }

    pub fn load(&mut self, register: usize, value: Value) {
        self.registers.set(register, value);
    }

    /// The same for some columns of a row.
    #[inline(always)]
    pub fn load_columns(&mut self, first: usize, row: Row, columns: &[u32]) {
        self.registers.load((first, columns.len()), row, |at| columns[at] as usize);
    }

    /// Runs the code, fills `row` and updates the state.
    #[inline(always)]
    pub fn finish(&mut self, routine: &Routine, row: RowMut) {
        let Registers { tables, bits, faulty, .. } = &mut self.registers;
        let steps = (routine.steps.of(&self.steps), routine.terms.of(&self.terms));
        let code = routine.code.of(&self.code);
        if *faulty {
            self.registers.run(code);
        } else if let Err(at) =
            step::run(steps, (code, tables), bits, routine.first_result as usize)
        {
            self.registers.run(&code[first_undone(code, at)..]);
        }
        let (columns, states) = routine.results.of(&self.results).split_at(row.as_row().width());
        self.registers.store(columns, row);
        self.registers.store(states, self.kept.row_mut(routine.state()));
    }
}

/// Where to go on once the steps have stopped at this register. A chain has stored none of its links, and so begins again.
#[cold]
fn first_undone(code: &[Instruction], register: usize) -> usize {
    code.iter().position(|it| it.result as usize + 1 == register).map_or(0, |done| done + 1)
}

impl Registers {
    #[cold]
    #[inline(never)]
    fn run(&mut self, code: &[Instruction]) {
        for &Instruction { op, result, args, site } in code {
            let value = op.apply(args.map(|it| self.get(it)), site, &self.tables);
            self.has_dispute |= value == Value::DISPUTED;
            self.set(result as usize, value);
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
        let stage = Stage { registers, reads: vec![], code, row: vec![3, 6], updates: vec![] };
        let (tape, _) = Tape::new([&stage].into_iter(), Tables::new());
        let stops = tape.results.iter().map(|&it| first_undone(&tape.code, it as usize));
        assert_eq!((tape.steps.len(), Vec::from_iter(stops)), (2, vec![0, 3]));
    }

    #[test]
    fn stages_share_their_steps_only_if_those_are_the_same_and_never_their_state() {
        let stage = |op, state| Stage {
            registers: [state, 3, 0].map(Value::defined).into(),
            reads: vec![],
            code: vec![Instruction { op, result: 2, args: [0, 1, 0], site: 0 }],
            row: vec![2],
            updates: vec![(0, 2)],
        };
        let stages = [stage(Op::Add, 10), stage(Op::Add, 20), stage(Op::Sub, 30)];
        let (mut tape, routines) = Tape::new(stages.iter(), Tables::new());
        let rows = routines.iter().chain(&routines).map(|it| fire(&mut tape, it, 1)[0].bits);
        assert_eq!(Vec::from_iter(rows), [13, 23, 27, 16, 26, 24]);
        assert_eq!(tape.steps.len(), 2);
    }

    fn fire(tape: &mut Tape, routine: &Routine, width: usize) -> Vec<Value> {
        let mut row = Words::new(width);
        tape.begin(routine);
        tape.finish(routine, row.row_mut(0..width));
        row.row(0..width).values().collect()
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
            let (mut tape, routines) = Tape::new([&stage].into_iter(), Tables::new());
            terms += tape.terms.len();
            for _ in 0..4 {
                for Instruction { op, result, args, site } in &stage.code {
                    let args = args.map(|it| stage.registers[it as usize]);
                    stage.registers[*result as usize] = op.apply(args, *site, &Tables::new());
                }
                let row = fire(&mut tape, &routines[0], stage.row.len());
                let expected = stage.row.iter().map(|&it| stage.registers[it as usize]);
                assert_eq!(row, Vec::from_iter(expected), "case {case}");
                let state =
                    Vec::from_iter(stage.updates.iter().map(|it| stage.registers[it.1 as usize]));
                assert!(
                    tape.state(&routines[0]).as_row().values().eq(state.clone()),
                    "case {case}"
                );
                stage.registers[..4].copy_from_slice(&state);
            }
        }
        terms
    }
}
