//! Epochs, the order of logs, and when two recorders' words count together.

use crate::SEATS;
use serde::{Deserialize, Serialize};

/// One writer's turn at a log. No two boots share one (rule 1). The default precedes them all.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Epoch {
    #[serde(deserialize_with = "credible_counter")]
    pub counter: u64,
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

/// No run counts this far, so a higher epoch is a faulty node's. It is not heard, since nobody could outbid it.
/// The limit is far from every power of two, so a wild number below it leaves room to count on (rule 25).
pub(crate) const MAX_COUNTER: u64 = 1_000_000_000_000_000_000;

fn credible_counter<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let counter = Some(u64::deserialize(from)?).filter(|&counter| counter <= MAX_COUNTER);
    counter.ok_or_else(|| serde::de::Error::custom("no epoch is that high"))
}

/// One of the two places where a log's writer may run. Without a standby there is only the home.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub enum Instance {
    #[default]
    Home,
    Standby,
}

impl Instance {
    const BIT: u64 = 1 << 63;

    pub fn other(self) -> Self {
        if self == Self::Home { Self::Standby } else { Self::Home }
    }

    /// Marks a nonce as this instance's. Epochs then sort by counter, and next by instance.
    pub fn mark(self, nonce: u64) -> u64 {
        if self == Self::Home { nonce & !Self::BIT } else { nonce | Self::BIT }
    }
}

/// Stands for an era in a cell.
pub type EraTag = [u8; 8];

impl Epoch {
    /// For an epoch that names an era.
    pub(crate) fn tag(self) -> EraTag {
        (self.nonce ^ self.counter.wrapping_mul(0x9e37_79b9_7f4a_7c15)).to_le_bytes()
    }

    /// Whose it is, if the log has a standby.
    pub fn instance(self) -> Instance {
        if self.nonce & Instance::BIT == 0 { Instance::Home } else { Instance::Standby }
    }

    /// A higher epoch, for the boot that drew `nonce`.
    pub(crate) fn next(self, nonce: u64) -> Self {
        let nonce = if without!(BootNonce) { 0 } else { nonce };
        Self { counter: self.counter.saturating_add(1), nonce }
    }
}

/// Orders logs: the greater rank is the better log (rule 4). Of two logs of one epoch, the shorter is
/// a prefix of the longer, unless they have forked (rule 16).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Rank {
    pub epoch: Epoch,
    pub length: u64,
}

/// Each seat's latest start number, as one recorder knows them.
pub(crate) type Starts = [u64; SEATS];

/// A promise or a receipt: a recorder's log, and the starts that it knew of when it said so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub starts: Starts,
    pub rank: Rank,
}

const PAIRS: [(usize, usize); 3] = [(0, 1), (0, 2), (1, 2)];

/// The seats of some [`quorums`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Pairs([bool; PAIRS.len()]);

impl Pairs {
    pub fn of(votes: [Option<Vote>; SEATS]) -> Self {
        Self(PAIRS.map(|pair| quorums(votes).any(|[(a, _), (b, _)]| (a, b) == pair)))
    }

    #[inline(always)]
    pub fn each(self) -> impl Iterator<Item = (usize, usize)> {
        (0..PAIRS.len()).filter(move |&at| self.0[at]).map(|at| PAIRS[at])
    }
}

/// The pairs of votes that count together: neither knows a later start of the other (rule 8).
#[inline(always)]
pub(crate) fn quorums(votes: [Option<Vote>; SEATS]) -> impl Iterator<Item = [(usize, Rank); 2]> {
    PAIRS.into_iter().filter_map(move |(a, b)| {
        let (one, other) = (votes[a]?, votes[b]?);
        let current = one.starts[b] <= other.starts[b] && other.starts[a] <= one.starts[a];
        (current || without!(StartNumbers)).then_some([(a, one.rank), (b, other.rank)])
    })
}

/// What the receipts commit: all that two of one epoch cover (rule 3).
#[inline]
pub(crate) fn mark(receipts: [Option<Vote>; SEATS]) -> Option<Rank> {
    let mut mark = None;
    for [(_, one), (_, other)] in quorums(receipts) {
        if one.epoch == other.epoch || without!(OneEpoch) {
            let length = one.length.min(other.length);
            mark = mark.max(Some(Rank { epoch: one.epoch.max(other.epoch), length }));
        }
    }
    mark
}
