//! What a stream's values come to, which outlasts the values.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The sum of a hash of each tick and value of one stream, up to some tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// The first tick in it: the plan's, or the first after the volumes that release 0.4.0 wrote. Earlier
    /// ticks add nothing.
    pub since: u64,
    pub total: u32,
}

impl Sum {
    /// Of no ticks yet.
    pub fn at(since: u64) -> Self {
        Self { since, total: 0 }
    }

    /// What one value adds.
    pub fn term(tick: u64, bits: u64) -> u32 {
        xxh3_64_with_seed(&bits.to_le_bytes(), tick) as u32
    }

    /// With the values that follow it, from tick `first` on.
    pub fn with<'a>(self, first: u64, values: impl IntoIterator<Item = &'a u64>) -> Self {
        let terms = (first..)
            .zip(values)
            .filter(|it| it.0 >= self.since)
            .map(|(tick, &bits)| Self::term(tick, bits));
        Self { total: terms.fold(self.total, u32::wrapping_add), ..self }
    }

    /// Without its last values, which begin at tick `first`.
    pub(crate) fn without(self, first: u64, values: &[u64]) -> Self {
        Self { total: self.total.wrapping_sub(Self::at(first).with(first, values).total), ..self }
    }
}
