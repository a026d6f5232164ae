//! A bounded model check for readings that keep some assertions, and substitutes among them that do not.
//!
//! Random readings almost never keep a long chain of assertions, so they cannot find such a breach. Here each
//! leaf at each tick has a literal for each value that it can take, and a SAT solver chooses the readings, and
//! at each tick the inputs that are substituted. An input with many values takes only a few of them.

use super::{Found, Substitutes, upstream};
use crate::rule::{Leaf, Rule};
use crate::unfold::{Assert, Unfolded};
use crate::{Undefined, Value};
use batsat::{BasicSolver, Lit, SolverInterface, lbool};
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::rc::Rc;
use trace::{Column, Kind};

const TICKS: usize = 6;
/// The values of one input, and those of any other leaf. Further values of a leaf count as unknown.
const INPUT_VALUES: usize = 16;
const LEAF_VALUES: usize = 48;
/// The clauses for one group of assertions, and the solver's steps on them.
const CLAUSES: usize = 1_000_000;
const SOLVER_STEPS: usize = 1_000_000;
/// The clauses for all groups, of which each gets an equal share.
const ALL_CLAUSES: usize = 100_000_000;

/// Values, of whose literals exactly one is true.
type Choice = Rc<[(Value, Lit)]>;
/// Each leaf's, at one tick.
type Tick = FxHashMap<Leaf, Choice>;

pub struct Search<'a> {
    pub all: &'a Unfolded,
    /// Each leaf's position in the order of evaluation.
    pub ranks: &'a [u32],
    pub columns: &'a [Column],
    pub substitutes: &'a Substitutes,
    pub group_count: usize,
}

impl Search<'_> {
    /// The shortest breach of one of a `group` of assertions, which share no leaf with any other.
    pub fn run(&self, group: &[usize]) -> Option<Found> {
        let asserts = Vec::from_iter(group.iter().map(|&it| self.all.asserts[it]));
        let roots = asserts.iter().flat_map(|it| [it.active, it.holds]).collect();
        let mut leaves = Vec::from_iter(upstream(self.all, roots));
        leaves.sort_unstable_by_key(|&leaf| self.ranks[leaf as usize]);
        let inputs =
            Vec::from_iter(leaves.iter().copied().filter(|&it| (it as usize) < self.columns.len()));
        inputs.iter().find(|&&input| self.substitutes.safe[input as usize].is_some())?;
        let mut constants =
            Vec::from_iter(leaves.iter().filter_map(|&leaf| match self.all.rules[leaf as usize] {
                Rule::Const(bits) => Some(bits),
                _ => None,
            }));
        constants.sort_unstable();
        constants.dedup();

        let (mut formula, mut last) = (Formula::new(), [Tick::default(), Tick::default()]);
        for _ in 0..TICKS {
            let mut reading =
                |input: Leaf| formula.choice(self.candidates(input as usize, &constants));
            let mut read = Tick::from_iter(inputs.iter().map(|&input| (input, reading(input))));
            let (mut latched, taken) = self.substitute(&mut formula, &inputs, &read);
            for &leaf in &leaves[..] {
                self.extend(&mut formula, leaf, [&mut read, &mut latched], &last)?;
            }
            let mut breaks = Vec::new();
            for assert in &asserts {
                formula.keep(assert, &read);
                breaks.push(formula.breaks(assert, &latched));
            }
            if let Some(broken) = formula.solve_for_any(&breaks) {
                let (mut row, mut is_substitute) =
                    (vec![None; self.columns.len()], vec![false; self.columns.len()]);
                for &input in &inputs {
                    let chosen = latched[&input].iter().find(|it| formula.is_true(it.1));
                    row[input as usize] = chosen.and_then(|it| it.0.ok());
                    is_substitute[input as usize] =
                        taken.get(&input).is_some_and(|&it| formula.is_true(it));
                }
                return Some(Found { assertion: group[broken], row, is_substitute });
            }
            last = [read, latched];
        }
        None
    }

    /// All values of an input that has few. Otherwise those at and beside its safe value and the constants.
    fn candidates(&self, input: usize, constants: &[u64]) -> Vec<Value> {
        let kind = &self.columns[input].kind;
        let marks =
            || self.substitutes.safe[input].into_iter().chain([0]).chain(constants.iter().copied());
        let all: Vec<u64> = match *kind {
            Kind::Bool => vec![0, 1],
            Kind::Enum(ref names) => {
                return (0..names.len() as u64).take(LEAF_VALUES).map(Ok).collect();
            }
            Kind::Int { min, max } if max - min < INPUT_VALUES as i128 => {
                (min..=max).map(|it| it as u64).collect()
            }
            Kind::Int { min, max } => {
                let near = [0, 1, -1]
                    .into_iter()
                    .flat_map(|by| marks().map(move |it| it.wrapping_add_signed(by)));
                near.chain([-1 << 20, 1 << 20].map(|far: i128| far.clamp(min, max) as u64))
                    .collect()
            }
            Kind::Real => {
                let near = |by| marks().map(move |it| f64::to_bits(f64::from_bits(it) + by));
                [0.0, 1.0, -1.0].into_iter().flat_map(near).collect()
            }
        };
        let mut seen = rustc_hash::FxHashSet::default();
        all.into_iter()
            .filter(|&it| kind.contains(it) && seen.insert(it))
            .take(INPUT_VALUES)
            .map(Ok)
            .collect()
    }

    /// The inputs as they are latched, and for each with a safe value, whether that stands in.
    fn substitute(
        &self,
        formula: &mut Formula,
        inputs: &[Leaf],
        read: &Tick,
    ) -> (Tick, FxHashMap<Leaf, Lit>) {
        let (mut latched, mut taken) = (read.clone(), FxHashMap::default());
        for &input in inputs {
            let Some((decider, bits)) = self.substitutes.of(input as usize) else { continue };
            let is_taken = *taken.entry(decider as Leaf).or_insert_with(|| formula.literal());
            let readings = read[&input].iter().map(|&(value, it)| (vec![!is_taken, it], value));
            let cases = readings.chain([(vec![is_taken], Ok(bits))]).collect();
            latched.insert(input, formula.by_cases(cases));
        }
        (latched, taken)
    }

    /// Adds a leaf to the run on the readings and to the run on what is latched. Fails if the formula is full.
    fn extend(
        &self,
        formula: &mut Formula,
        leaf: Leaf,
        [read, latched]: [&mut Tick; 2],
        last: &[Tick; 2],
    ) -> Option<()> {
        let (rule, span) = (&self.all.rules[leaf as usize], &self.all.spans[leaf as usize]);
        let [on_readings, on_latched] = match *rule {
            Rule::Input(_) => return Some(()),
            Rule::Memory(memory) => {
                let memory = self.all.memories[memory as usize];
                let initial = formula.choice(vec![Ok(memory.initial)]);
                last.each_ref().map(|tick| tick.get(&memory.next).unwrap_or(&initial).clone())
            }
            _ => {
                let first = formula.by_cases(cases(rule, span, read));
                let is_same = rule.operands().iter().all(|it| read[it] == latched[it]);
                [
                    first.clone(),
                    if is_same { first } else { formula.by_cases(cases(rule, span, latched)) },
                ]
            }
        };
        read.insert(leaf, on_readings);
        latched.insert(leaf, on_latched);
        (formula.clauses < CLAUSES.min(ALL_CLAUSES / self.group_count)).then_some(())
    }
}

/// A rule's value for each choice of the operands that it looks at.
fn cases(rule: &Rule, span: &lustre::Span, tick: &Tick) -> Vec<(Vec<Lit>, Value)> {
    let (mut all, mut open) = (Vec::new(), vec![Vec::<(Leaf, Value, Lit)>::new()]);
    while let Some(chosen) = open.pop() {
        let wanted = Cell::new(None);
        let value = rule.evaluate(span, |leaf| match chosen.iter().find(|it| it.0 == leaf) {
            Some(&(_, value, _)) => value,
            None => {
                wanted.set(wanted.get().or(Some(leaf)));
                Err(Undefined::Unknown)
            }
        });
        match wanted.get() {
            None => all.push((chosen.iter().map(|it| it.2).collect(), value)),
            Some(leaf) => open.extend(
                tick[&leaf].iter().map(|&(value, it)| [&chosen[..], &[(leaf, value, it)]].concat()),
            ),
        }
    }
    all
}

struct Formula {
    solver: BasicSolver,
    truth: Lit,
    clauses: usize,
}

impl Formula {
    fn new() -> Self {
        let (mut solver, steps) = (BasicSolver::default(), Cell::new(0));
        solver.cb_mut().set_stop(move || steps.replace(steps.get() + 1) > SOLVER_STEPS);
        let truth = Lit::new(solver.new_var_default(), true);
        solver.add_clause_reuse(&mut vec![truth]);
        Self { solver, truth, clauses: 0 }
    }

    fn literal(&mut self) -> Lit {
        Lit::new(self.solver.new_var_default(), true)
    }

    fn clause(&mut self, literals: impl IntoIterator<Item = Lit>) {
        self.clauses += 1;
        self.solver.add_clause_reuse(&mut Vec::from_iter(literals));
    }

    /// A free choice among different values.
    fn choice(&mut self, values: Vec<Value>) -> Choice {
        let literals = match values.len() {
            1 => vec![self.truth],
            2 => {
                let first = self.literal();
                vec![first, !first]
            }
            count => {
                let all = Vec::from_iter((0..count).map(|_| self.literal()));
                self.clause(all.iter().copied());
                for (at, &one) in all.iter().enumerate() {
                    all[..at].iter().for_each(|&other| self.clause([!one, !other]));
                }
                all
            }
        };
        values.into_iter().zip(literals).collect()
    }

    /// The value of the one case whose literals are all true.
    fn by_cases(&mut self, mut cases: Vec<(Vec<Lit>, Value)>) -> Choice {
        let mut values = Vec::new();
        for (_, value) in &mut cases {
            if values.len() > LEAF_VALUES && !values.contains(value) {
                *value = Err(Undefined::Unknown);
            }
            if !values.contains(value) {
                values.push(*value);
            }
        }
        let choice = self.choice(values);
        for (conditions, value) in cases {
            let result = self.has(&choice, value);
            self.clause(conditions.into_iter().map(|it| !it).chain([result]));
        }
        choice
    }

    fn has(&self, choice: &Choice, value: Value) -> Lit {
        choice.iter().find(|it| it.0 == value).map_or(!self.truth, |it| it.1)
    }

    /// Requires that an assertion is certainly not broken.
    fn keep(&mut self, assert: &Assert, tick: &Tick) {
        for active in [Ok(1), Err(Undefined::Unknown)] {
            for holds in [Ok(0), Err(Undefined::Unknown)] {
                self.clause([
                    !self.has(&tick[&assert.active], active),
                    !self.has(&tick[&assert.holds], holds),
                ]);
            }
        }
    }

    /// A literal that is true only if an assertion is broken.
    fn breaks(&mut self, assert: &Assert, tick: &Tick) -> Lit {
        let breaks = self.literal();
        self.clause([!breaks, self.has(&tick[&assert.active], Ok(1))]);
        self.clause([!breaks, self.has(&tick[&assert.holds], Ok(0))]);
        breaks
    }

    /// Makes one of these true if it can, and says which.
    fn solve_for_any(&mut self, literals: &[Lit]) -> Option<usize> {
        let goal = self.literal();
        self.clause(literals.iter().copied().chain([!goal]));
        (self.solver.solve_limited(&[goal]) == lbool::TRUE).then_some(())?;
        literals.iter().position(|&it| self.is_true(it))
    }

    fn is_true(&self, literal: Lit) -> bool {
        self.solver.value_lit(literal) == lbool::TRUE
    }
}
