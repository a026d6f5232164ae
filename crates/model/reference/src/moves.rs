//! Inputs that stay as they are, but for those which an assumption forbids to stand still, such as a heartbeat.

use crate::Interpreter;
use crate::rule::Leaf;
use crate::unfold::Unfolded;
use lustre::Model;
use rustc_hash::{FxHashMap, FxHashSet};
use trace::{Column, Kind};

/// How many other values of its inputs are tried for one assumption at one tick.
const TRIES: usize = 16;

/// A position among the inputs, and its value.
type Setting = (usize, Option<u64>);

pub struct Moves {
    all: Unfolded,
    columns: Vec<Column>,
    /// The inputs that each assertion reads within a tick, as far as that has been asked.
    reads: FxHashMap<usize, Vec<usize>>,
}

impl Moves {
    pub fn new(model: &Model) -> Self {
        Self { all: Unfolded::new(model), columns: model.inputs(), reads: FxHashMap::default() }
    }

    /// Runs the last tick again, on inputs that keep these assumptions. If no small move does that for one of them,
    /// the inputs that it reads become unknown. If it is false even then, they stay as they were.
    pub fn satisfy(
        &mut self,
        assumptions: &[usize],
        interpreter: &mut Interpreter,
        inputs: &mut [Option<u64>],
    ) {
        let (state, held) = (interpreter.memories_in(&interpreter.results[1]), inputs.to_vec());
        let tries = assumptions.iter().map(|&it| (it, self.tries(it, &held).into_iter()));
        let mut open = Vec::from_iter(tries);
        while !open.is_empty() {
            open.iter().flat_map(|it| &self.reads[&it.0]).for_each(|&it| inputs[it] = held[it]);
            let settings = open.iter_mut().flat_map(|it| it.1.next()).flatten();
            settings.for_each(|(input, value)| inputs[input] = value);
            interpreter.set_state(&state);
            interpreter.step(inputs);
            open.retain(|(it, left)| left.len() > 0 && interpreter.holds(*it) == Ok(0));
        }
    }

    fn tries(&mut self, assumption: usize, held: &[Option<u64>]) -> Vec<Vec<Setting>> {
        let Self { all, columns, reads } = self;
        let reads = reads
            .entry(assumption)
            .or_insert_with(|| inputs_of(all, all.asserts[assumption].holds));
        let others = |&input: &usize| {
            let others =
                held[input].into_iter().flat_map(|it| neighbours(&columns[input].kind, it));
            Vec::from_iter(others.map(|it| (input, Some(it))))
        };
        let single = reads.iter().flat_map(others).take(TRIES).map(|it| vec![it]);
        let together = reads.iter().filter_map(|it| others(it).first().copied()).collect();
        single.chain([together, reads.iter().map(|&it| (it, None)).collect(), Vec::new()]).collect()
    }
}

fn neighbours(kind: &Kind, bits: u64) -> Vec<u64> {
    let all = match kind {
        Kind::Bool => vec![bits ^ 1],
        Kind::Enum(names) => (0..names.len().min(TRIES) as u64).collect(),
        Kind::Int { .. } => vec![bits.wrapping_add(1), bits.wrapping_sub(1), kind.zero()],
        Kind::Real => Vec::new(),
    };
    all.into_iter().filter(|&it| it != bits && kind.contains(it)).collect()
}

fn inputs_of(all: &Unfolded, leaf: Leaf) -> Vec<usize> {
    let (mut waiting, mut seen) = (vec![leaf], FxHashSet::default());
    while let Some(leaf) = waiting.pop() {
        if seen.insert(leaf as usize) {
            waiting.extend(all.rules[leaf as usize].operands());
        }
    }
    let mut inputs = Vec::from_iter(seen.into_iter().filter(|&it| it < all.input_count));
    inputs.sort_unstable();
    inputs
}
