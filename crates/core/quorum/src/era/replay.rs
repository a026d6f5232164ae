//! The opener's part in a replay (rule 17). One recorder of each zone runs that zone's logs again, with its own programs.
//! The opener brings it the last entries that it lacks, and carries *parcels* of rows between the zones.
//!
//! A replay is named by its logs and its recorders, and not by an era. So it goes on from where it was under any
//! later attempt, and under any other opener.

use super::auditor::Finding;
use super::report::{Inquiry, Testimony};
use super::side::Side;
use crate::chain::Prefix;
use crate::entry::Entry;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// A task ends with the piece or the parcel that brings it to this size.
const TASK_BYTES: usize = 256 << 10;

/// For the recorder that replays a zone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Task {
    pub name: u64,
    /// Until it has answered.
    pub setup: Option<Setup>,
    /// Each with its log, and the index that was asked for.
    pub pieces: Vec<(usize, u64, Piece)>,
    /// Each with the place of its zone, and its number among those from there.
    pub parcels: Vec<(usize, usize, Vec<u8>)>,
    /// How many of its own parcels the opener has.
    pub read: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Setup {
    /// Each log's end, and how much of it the recorder has itself.
    pub logs: Vec<(Prefix, u64)>,
    pub brief: Vec<u8>,
}

/// Consecutive entries of a log. They begin later than was asked if its replay does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub first: u64,
    pub entries: Vec<Entry>,
}

/// How far a zone's replay has come, once it has used all that it was given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// How many pieces and parcels that was, which orders its answers.
    pub steps: usize,
    /// Each log that it has yet to gather, and the next index.
    pub lacks: Vec<(usize, u64)>,
    /// How many parcels it has taken from each zone.
    pub taken: BTreeMap<usize, usize>,
    /// How many it has made, and those from the `first` on, each with the zone that it is for.
    pub made: usize,
    pub first: usize,
    pub parcels: Vec<(usize, Vec<u8>)>,
    /// None until it has all its logs.
    pub finding: Option<Finding>,
}

impl Progress {
    /// Takes in another answer, of any age. Returns whether any of it is new.
    pub fn add(&mut self, mut other: Self) -> bool {
        let known = self.parcels.len();
        let news = core::mem::take(&mut other.parcels).into_iter();
        self.parcels.extend(news.skip(known.checked_sub(other.first).unwrap_or(usize::MAX)));
        let is_later = other.steps > self.steps;
        if is_later {
            *self = Self { first: 0, parcels: core::mem::take(&mut self.parcels), ..other };
        }
        is_later || self.parcels.len() > known
    }
}

/// The zones that give other values than some log has had from them, or else what must be asked next, by zone and seat.
pub(super) fn replay(
    sides: &[&Side],
    briefs: &[Vec<u8>],
) -> Result<Vec<usize>, BTreeMap<(usize, u8), Inquiry>> {
    let replayers = Vec::from_iter(sides.iter().map(|side| side.replayer()));
    let ends = Vec::from_iter(sides.iter().flat_map(|it| it.bases()).map(|(_, it)| it.end()));
    // A recorder forgets its replays when it starts or opens.
    let terms =
        replayers.iter().map(|Testimony { report, .. }| (report.attempt, report.lineage.opened));
    let name = postcard::to_extend(&(ends, Vec::from_iter(terms)), Vec::new());
    let name = xxhash_rust::xxh3::xxh3_64(&name.expect("a vector has room"));
    let zones = Vec::from_iter(replayers.iter().map(|it| it.progress(name)));
    let findings = || zones.iter().map(|it| (*it)?.finding.as_ref());
    // No zone that is not confirmed may go unnamed, since that would pass.
    let blamed = |(zone, finding): (usize, Option<&Finding>)| match finding {
        Some(Finding::Confirmed) => None,
        Some(Finding::Short(it) | Finding::Differs(it))
            if !it.is_empty() && it.iter().all(|&it| it < sides.len()) =>
        {
            Some(it.clone())
        }
        _ => Some([zone].into()),
    };
    let differs = |it: &(usize, Option<&Finding>)| matches!(it.1, Some(Finding::Differs(_)));
    if let Some(blamed) = findings().enumerate().filter(differs).find_map(blamed) {
        return Ok(blamed);
    } else if findings().all(|it| it == Some(&Finding::Confirmed)) {
        return Ok(Vec::new());
    }

    let mut inquiries = BTreeMap::<_, Inquiry>::new();
    for (zone, (side, replayer)) in sides.iter().zip(&replayers).enumerate() {
        let mut task = Task { name, ..Task::default() };
        let lacks = match zones[zone] {
            Some(progress) => progress.lacks.clone(),
            None => {
                let logs = Vec::from_iter(
                    side.bases().map(|(log, it)| (it.end(), side.held_by(replayer, log))),
                );
                let setup = task.setup.insert(Setup { logs, brief: briefs[zone].clone() });
                let logs = setup.logs.iter().enumerate();
                logs.filter(|(_, (end, held))| *held < end.length)
                    .map(|(log, it)| (log, it.1))
                    .collect()
            }
        };
        let (mut bytes, mut is_waiting) = (0, false);
        for (log, from) in lacks.into_iter().filter(|it| it.0 < side.holders.len()) {
            let holder = side.holders[log];
            match holder.piece(log, from) {
                Some(piece) if bytes < TASK_BYTES => {
                    bytes += piece.entries.iter().map(|it| it.borrowed().cost()).sum::<usize>();
                    task.pieces.push((log, from, piece.clone()));
                }
                Some(_) => {}
                None => {
                    inquiries
                        .entry((zone, holder.report.seat))
                        .or_default()
                        .pieces
                        .push((log, from));
                    is_waiting = true;
                }
            }
        }
        let mut is_unread = false;
        if let Some(progress) = zones[zone] {
            (task.read, is_unread) =
                (progress.parcels.len(), progress.parcels.len() < progress.made);
            for (from, theirs) in
                zones.iter().enumerate().filter_map(|(from, it)| Some((from, (*it)?)))
            {
                let parcels = theirs.parcels.iter().filter(|it| it.0 == zone).enumerate();
                for (number, (_, parcel)) in
                    parcels.skip(progress.taken.get(&from).map_or(0, |&it| it))
                {
                    if bytes < TASK_BYTES {
                        bytes += parcel.len();
                        task.parcels.push((from, number, parcel.clone()));
                    }
                }
            }
        }
        let has_news = !(task.pieces.is_empty() && task.parcels.is_empty());
        if has_news || is_unread || task.setup.is_some() && !is_waiting {
            inquiries.entry((zone, replayer.report.seat)).or_default().replay = Some(task);
        }
    }
    if !inquiries.is_empty() {
        return Err(inquiries);
    }
    // Every parcel has been taken, so a log that has yet to be confirmed never will be.
    Ok(findings().enumerate().find_map(blamed).unwrap_or_default())
}
