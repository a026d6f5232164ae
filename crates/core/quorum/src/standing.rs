//! Which recorders of a zone have all that it has committed, whichever one disk is old.

use crate::SEATS;
use crate::epoch::{Rank, Vote, quorums};
use crate::store::DiskMeta;
use serde::{Deserialize, Serialize};

/// What a recorder says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub disk: DiskMeta,
    /// Whether its disk is known not to be an old one: it has served on it, and has not lost sight of it since.
    pub is_current: bool,
}

impl Standing {
    /// Whether both have written the third off at one start number. Each disk then has what it
    /// committed with the third, and the one that is not old has the rest (rule 19).
    pub fn is_paired_with(&self, other: &Self) -> bool {
        let number = |Self { disk, .. }: &Self| {
            let seat = usize::from(disk.written_off.filter(|_| disk.whole)?);
            Some((seat, Some(disk.starts.get(seat)?).filter(|_| !without!(SameWriteOff)).copied()))
        };
        number(self).is_some() && number(self) == number(other)
    }

    /// Whether the two need not hear the third.
    pub fn suffices_with(&self, other: &Self) -> bool {
        (self.is_current && other.is_current) || self.is_paired_with(other)
    }
}

/// The pairs of a zone, given by seat, whose words count together (rule 8).
pub(crate) fn pairs(zone: [Option<Standing>; SEATS]) -> impl Iterator<Item = [Standing; 2]> {
    let vote = |it: Standing| Vote { starts: it.disk.starts, rank: Rank::default() };
    let pairs = quorums(zone.map(|it| it.map(vote)));
    pairs.filter_map(move |[(a, _), (b, _)]| Some([zone[a]?, zone[b]?]))
}

/// Whether these have every entry that their zone has committed.
pub(crate) fn is_quorum(zone: [Option<Standing>; SEATS]) -> bool {
    let are_whole = |[a, b]: [Standing; 2]| a.disk.whole && b.disk.whole || without!(TwoWholeDisks);
    pairs(zone).any(|[a, b]| a.suffices_with(&b) || without!(AllThreeReport))
        || (pairs(zone).count() == SEATS && pairs(zone).any(are_whole))
}
