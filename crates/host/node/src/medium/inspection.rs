//! A medium's check on its own memory, one part at a time.
//!
//! Seals keep a damaged medium from changing a value. But it could lose one cell for ever, while all else looks well.
//! So each part hashes what never changes in it, and tests that the rest could have come about.

use super::MILLISECOND_NS;
use crate::fault::Fault;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;

/// Each part is inspected this often.
const ROUND_NS: u64 = 1_000 * MILLISECOND_NS;

/// What a part says of itself: the hash of its constants, or None if its state is impossible.
pub type Finding = Option<u64>;

pub fn finding(is_possible: bool, constants: impl Hash) -> Finding {
    is_possible.then(|| rustc_hash::FxBuildHasher.hash_one(constants))
}

#[derive(Default)]
pub struct Inspection {
    /// By part.
    expected: Vec<Finding>,
    /// How many parts were due by the last call, if the rounds began with the clock.
    turn: u64,
}

impl Inspection {
    pub fn new(expected: Vec<Finding>) -> Self {
        Self { expected, turn: 0 }
    }

    /// The turns that have come since the last call, but no more than one round of them.
    pub fn take_turns(&mut self, now_ns: u64) -> Range<u64> {
        let parts = self.expected.len() as u64;
        let last = std::mem::replace(&mut self.turn, now_ns / (ROUND_NS / parts));
        last.max(self.turn.saturating_sub(parts))..self.turn
    }

    pub fn judge(
        &self,
        turns: Range<u64>,
        inspect: impl Fn(usize) -> Finding,
    ) -> Result<(), Fault> {
        let mut parts = turns.map(|turn| (turn % self.expected.len() as u64) as usize);
        Fault::Tables.unless(
            parts.all(|part| inspect(part).is_some_and(|it| Some(it) == self.expected[part])),
        )
    }
}
