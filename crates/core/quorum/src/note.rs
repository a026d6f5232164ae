//! What a log's two instances tell the recorders, who hand it on to the other instance.
//!
//! A note travels with its writer's demand, and reaches the other instance with a status. It costs
//! no traffic until it changes.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note {
    /// An instance that lacks less than the leader is elected in its place.
    pub lacks: Lacks,
    /// Of two that lack as many, one that is known to miss fewer neighbours and feeders is elected.
    pub unheard: Unheard,
    /// Or else a sound machine in place of a faulty one.
    pub timing: Timing,
    /// Its host is late or full, so it may drop triggers, and would make a poor successor.
    pub is_strained: bool,
    /// It means nothing to the log: the lamps that the instance's drivers answer for.
    pub lamps: Lamps,
}

/// What an instance has no driver for. One input outweighs any number of lamps, since its safe value
/// would enter the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Lacks {
    pub inputs: u16,
    /// Only the difference between two instances means anything, since a stream may have any number of lamps.
    pub lamps: u32,
}

impl Lacks {
    /// What a status has room for.
    pub const MOST_INPUTS: u16 = (1 << 14) - 1;
    pub const MOST_LAMPS: u32 = (1 << 21) - 1;
}

/// A count, if one has been made. It takes one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unheard(u8);

impl Unheard {
    pub fn new(count: Option<usize>) -> Self {
        Self(count.map_or(0, |count| count.saturating_add(1).try_into().unwrap_or(u8::MAX)))
    }

    pub fn count(self) -> Option<u8> {
        self.0.checked_sub(1)
    }
}

/// What an instance says of its machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Timing {
    #[default]
    Unsaid,
    /// It is a home that an operator or its host's strain keeps away, so no lead is handed to it.
    Away,
    /// It has computed wrongly, and no operator has cleared it since.
    Faulty,
    /// It is a home that has long been sound, and asks its standby to resign.
    Ready,
}

impl Note {
    /// Whether this instance would lead better than the other.
    pub(crate) fn outdoes(&self, other: &Self) -> bool {
        let is_sounder = other.timing == Timing::Faulty && self.timing != Timing::Faulty;
        let is_better = match (self.unheard.count(), other.unheard.count()) {
            (Some(own), Some(others)) if own != others => own < others,
            (Some(1..), None) => false,
            // Without a count, an instance that is cut off would take the lead again and again.
            (Some(_), _) => is_sounder,
            (None, _) => false,
        };
        self.lacks < other.lacks || self.lacks == other.lacks && is_better
    }
}

/// A set of one controller's streams, and a number for the epoch in which it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lamps {
    pub epoch: u64,
    pub streams: u64,
    /// A digest of all the lamps that the drivers have, written or not.
    pub wiring: u64,
}

impl Lamps {
    /// What a status has room for.
    pub const LAST_EPOCH: u64 = (1 << 28) - 1;
    pub const WIRING_BITS: u32 = 35;
    /// Any more streams share their bits with these.
    pub const BITS: usize = u64::BITS as usize;

    pub fn bit(stream: usize) -> usize {
        stream % Self::BITS
    }

    pub fn has(self, stream: usize) -> bool {
        self.streams >> Self::bit(stream) & 1 == 1
    }
}
