//! What a link's cell holds during a roll call, in place of acknowledgements and rows.
//!
//! ```text
//!   | kind | wave | used | used |      one `used` for each mirror that acknowledges in the cell
//! ```
//!
//! The kind is odd. Any other cell begins with a tick, whose first byte is even.

use port::bytes::{Put, Take};

const TAG_BITS: u32 = 20;
const TAG: u64 = (1 << TAG_BITS) - 1;

/// One attempt at a roll call: a count, the controller that began it, and some of that boot's
/// nonce. The higher of two puts an end to the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wave(u64);

impl Wave {
    pub const NONE: Self = Self(0);

    pub fn next(self, controller: u32, nonce: u64) -> Self {
        let count = (self.0 >> (2 * TAG_BITS)) + 1;
        Self((count << TAG_BITS | u64::from(controller)) << TAG_BITS | nonce & TAG)
    }

    pub fn is_from(self, controller: u32) -> bool {
        self.0 >> TAG_BITS & TAG == controller.into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word {
    pub wave: Wave,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The writer is in the wave.
    Call,
    /// It has the wave from the reader, and still waits for someone.
    Follow,
    /// It has the wave from the reader, and all who have it through the writer have been counted.
    Counted,
    /// The writer is past its own roll call, and has seen the wave in all of the reader's cells.
    Answer,
    /// That wave is the one that ended the writer's own.
    Dismiss,
}

impl Kind {
    const ALL: [Self; 5] = [Self::Call, Self::Follow, Self::Counted, Self::Answer, Self::Dismiss];

    pub fn asks(self) -> bool {
        matches!(self, Self::Call | Self::Follow | Self::Counted)
    }
}

impl Word {
    #[inline(always)]
    pub fn is_in(payload: &[u8]) -> bool {
        payload.first().is_some_and(|byte| byte % 2 == 1)
    }

    pub fn put(self, out: &mut Vec<u8>) {
        out.put(2 * self.kind as u8 + 1);
        out.extend_from_slice(&self.wave.0.to_le_bytes());
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let kind = *Kind::ALL.get(bytes.number::<usize>()? / 2)?;
        let wave = Wave(u64::from_le_bytes(*bytes.run(size_of::<u64>())?.first_chunk()?));
        Some(Self { wave, kind })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::Tick;

    #[test]
    fn every_word_fits_the_smallest_cell_comes_back_and_is_not_taken_for_a_tick() {
        let wave = Wave::NONE.next(999_999, u64::MAX).next(7, 1);
        assert!(wave.is_from(7) && wave > Wave::NONE.next(999_999, u64::MAX));
        for word in Kind::ALL.map(|kind| Word { wave, kind }) {
            let mut bytes = Vec::new();
            word.put(&mut bytes);
            assert!(Word::is_in(&bytes) && bytes.len() <= crate::link::reserved_bytes(0));
            assert_eq!(Word::take(&mut &bytes[..]), Some(word));
        }
        for tick in [0, 1, 63, 64, Tick::MAX] {
            let mut bytes = Vec::new();
            bytes.put(tick);
            assert!(!Word::is_in(&bytes));
        }
    }
}
