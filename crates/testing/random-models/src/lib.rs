//! Seeded random Lustre models, with inputs and placements, for tests.
//!
//! Every model is well typed and has no same-tick cycle. It is written as text, so a test of a model
//! is a test of the parser and the checker too.
//!
//! A [`Case`] tries the language, and a [`Network`] the shapes of plans.

mod dice;
mod expression;
mod network;
mod node;
mod types;
mod v4;

pub use network::Network;

use dice::Dice;
use lustre::{Model, Prover, Reading};
use trace::{Column, Kind};

/// The models from this seed on also have what Kind 2 v4 added.
pub const FIRST_V4_SEED: u64 = 1 << 40;

/// So many seeds from 0, and a quarter as many from [`FIRST_V4_SEED`].
pub fn seeds(count: u64) -> Vec<u64> {
    (0..count).chain(FIRST_V4_SEED..FIRST_V4_SEED + count / 4).collect()
}

/// One model. All that it gives depends only on the seed and the arguments.
#[derive(Clone, Debug)]
pub struct Case {
    pub seed: u64,
    /// The main node is the last.
    pub text: String,
}

impl Case {
    pub fn new(seed: u64) -> Self {
        Self { seed, text: node::model(&Dice::new(seed, 0), seed >= FIRST_V4_SEED) }
    }

    /// The prover to name. The models are full of arrays that earlier versions of Kind 2 get wrong.
    pub fn prover(&self) -> Prover {
        if self.seed >= FIRST_V4_SEED { Prover::Kind2V4 } else { Prover::JKind }
    }

    pub fn model(&self) -> Model {
        let files = [("random.lus".to_owned(), self.text.clone())];
        Reading::Of(self.prover())
            .load_files(&files, None)
            .unwrap_or_else(|error| panic!("{error}"))
    }

    /// One row for each tick. Values hold for a while, and now and then reach the ends of their range.
    pub fn inputs(&self, columns: &[Column], ticks: usize) -> Vec<Vec<u64>> {
        let dice = Dice::new(self.seed, 1);
        let extremes = dice.pick(&[0.0, 0.0, 0.01, 0.1]);
        let mut row: Vec<u64> = columns.iter().map(|column| column.kind.zero()).collect();
        let mut next_row = || {
            for (bits, column) in row.iter_mut().zip(columns).filter(|_| dice.chance(0.7)) {
                *bits = value(&dice, &column.kind, dice.chance(extremes));
            }
            row.clone()
        };
        (0..ticks).map(|_| next_row()).collect()
    }

    /// A number of controllers, and one of them for each block. A controller may be left empty.
    pub fn placement(&self, blocks: usize) -> (u32, Vec<u32>) {
        let dice = Dice::new(self.seed, 2);
        let count = dice.pick(&[1, 2, 2, 3, 3, 4, 5, 8, blocks.max(1)]);
        let controller = |block| if count == blocks { block } else { dice.within(0..count) };
        (count as u32, (0..blocks).map(|block| controller(block) as u32).collect())
    }
}

fn value(dice: &Dice, kind: &Kind, extreme: bool) -> u64 {
    match *kind {
        Kind::Bool => dice.chance(0.5).into(),
        Kind::Int { min, max } if extreme => {
            dice.pick(&[min, max, min / 2, max / 2]).clamp(min, max) as u64
        }
        Kind::Int { min, max } => dice.within(min.max(-9)..=max.min(20)) as u64,
        Kind::Real if extreme => dice.pick(&[f64::MAX, f64::MIN, 5e-324, -0.0, 9.3e18]).to_bits(),
        Kind::Real => (f64::from(dice.within(-100..=100)) / 10.0).to_bits(),
        Kind::Enum(ref constructors) => dice.within(0..constructors.len() as u64),
    }
}
