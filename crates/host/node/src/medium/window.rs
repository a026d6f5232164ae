//! Which of a peer's frames have arrived. Such a record refuses replays here and, sent back, tells
//! the peer what was lost.
//!
//! ```text
//!   too old to tell | the last 128: a bit for each one missing | not yet
//!                                                     highest ^
//! ```

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub highest: u64,
    /// Bit k stands for number `highest - k`.
    missing: u128,
}

impl Receipt {
    /// Notes an arrival. Returns false for one seen before, or too old to tell.
    pub fn admit(&mut self, number: u64) -> bool {
        if number > self.highest {
            let ahead = u32::try_from(number - self.highest).unwrap_or(u32::MAX);
            self.missing = !(!self.missing).unbounded_shl(ahead);
            self.highest = number;
        }
        let bit = self.bit(number);
        let is_new = self.missing & bit != 0;
        self.missing &= !bit;
        is_new
    }

    /// Has `number` count as missing, although it has arrived.
    pub fn disown(&mut self, number: u64) {
        self.missing |= self.bit(number);
    }

    /// Whether `number` is known to have arrived.
    pub fn covers(&self, number: u64) -> bool {
        !self.missing & self.bit(number) != 0
    }

    pub fn lost_percent(&self) -> u8 {
        super::gauge::percent(self.missing)
    }

    pub fn shows_loss(&self) -> bool {
        self.missing != 0
    }

    /// Whether over an eighth of the older half of the later frames in its window are missing. The newer half may only
    /// have been overtaken.
    pub fn shows_heavy_loss_after(&self, number: u64) -> bool {
        let later = self.highest.saturating_sub(number).min(u128::BITS.into()) as u32;
        let older =
            self.missing.unbounded_shl(u128::BITS - later).unbounded_shr(u128::BITS - later / 2);
        8 * older.count_ones() > later / 2
    }

    /// Zero outside the window.
    fn bit(&self, number: u64) -> u128 {
        let age = self.highest.checked_sub(number).and_then(|age| u32::try_from(age).ok());
        age.map_or(0, |age| 1u128.unbounded_shl(age))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::HashSet;

    proptest! {
        #![proptest_config(crate::seeded(256))]

        #[test]
        fn a_number_is_admitted_once_and_only_arrivals_are_covered(
            numbers in prop::collection::vec(1..400u64, 0..300),
        ) {
            let (mut receipt, mut admitted) = (Receipt::default(), HashSet::new());
            for number in numbers {
                let in_window = number + 128 > receipt.highest;
                prop_assert_eq!(receipt.admit(number), in_window && admitted.insert(number));
            }
            for number in 1..600 {
                let in_window = number + 128 > receipt.highest;
                prop_assert_eq!(receipt.covers(number), in_window && admitted.contains(&number));
            }
        }
    }
}
