//! Which recorders of a zone have all that it has committed, whichever one disk is old.

use crate::SEATS;
use crate::epoch::{Rank, Vote, quorums};
use crate::store::DiskMeta;
use serde::{Deserialize, Serialize};

/// What a recorder runs on. A host that is replaced gets another, and the old one keeps its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Machine {
    /// A host's first has 0.
    pub id: u32,
    /// Whether the operator has said that no earlier one of its host still has its data.
    pub is_sole: bool,
}

/// What a recorder says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    pub disk: DiskMeta,
    /// Whether its disk is known not to be an old one: it has served on it, and has not lost sight of it since.
    pub is_current: bool,
    /// The start number with which it is last known to have served, outside a recovery.
    pub served: u64,
    /// None in a recovery, whose disks may be copies or stand-ins.
    pub machine: Option<Machine>,
}

impl Standing {
    /// Whether both have written the third off at one start number. Each disk then has what it
    /// committed with the third, and the one that is not old has the rest (rule 19).
    pub(crate) fn is_paired_with(&self, other: &Self) -> bool {
        let number = |Self { disk, .. }: &Self| {
            let seat = usize::from(disk.written_off.filter(|_| disk.whole)?);
            Some((seat, Some(disk.starts.get(seat)?).filter(|_| !without!(SameWriteOff)).copied()))
        };
        number(self).is_some() && number(self) == number(other)
    }

    /// Whether it may not take `seat` yet, as the machine before it may hold a write-off (rule 23).
    pub(crate) fn is_barred(&self, seat: usize, zone: [Option<Self>; SEATS]) -> bool {
        let is_new = |it: &Machine| !it.is_sole && it.id != self.disk.machines[seat];
        let machine = self.machine.filter(|it| is_new(it) && !without!(HolderKeepsSeat));
        // Its disk may be a copy of that one's.
        let has_copied_one = (0..SEATS).any(|third| is_unended(&self.disk, third, zone));
        machine.is_some_and(|it| {
            has_copied_one || write_off_holders(zone, seat).any(|(_, holder)| holder != it.id)
        })
    }

    /// Whether the two need not hear the third.
    pub(crate) fn suffices_with(&self, other: &Self) -> bool {
        (self.is_current && other.is_current) || self.is_paired_with(other)
    }
}

fn is_unended(disk: &DiskMeta, third: usize, zone: [Option<Standing>; SEATS]) -> bool {
    disk.unended[third] && !zone[third].is_some_and(|it| disk.is_return(third, it.served))
}

/// By the word of its peers, each write-off that a machine in `seat` may hold: of which seat, and which machine.
pub fn write_off_holders(
    zone: [Option<Standing>; SEATS],
    seat: usize,
) -> impl Iterator<Item = (usize, u32)> {
    let [one, other] = [1, 2].map(|step| (seat + step) % SEATS);
    [(one, other), (other, one)].into_iter().filter_map(move |(partner, third)| {
        let disk = zone[partner]?.disk;
        is_unended(&disk, third, zone).then_some((third, disk.machines[seat]))
    })
}

/// Whether both peers of `seat` have written it off together.
pub fn is_written_off(zone: [Option<Standing>; SEATS], seat: usize) -> bool {
    let [Some(one), Some(other)] = [1, 2].map(|step| zone[(seat + step) % SEATS]) else {
        return false;
    };
    one.disk.written_off == Some(seat as u8) && one.is_paired_with(&other)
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
