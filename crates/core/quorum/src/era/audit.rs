//! The audit with which an era opens: nothing is saved without what it rests on (rule 14).
//!
//! Counts settle that, as long as the entries which others rest on are proven to have been
//! committed. Otherwise they may stand in for other ones, and only a replay can tell (rule 17).

use super::auditor::{Audit, Auditor, Findings, LogEnd};
use super::reason::Reason;
use super::report::{Inquiry, Testimony};
use super::side::{Side, has_fork, is_split, open_comparisons};
use crate::SEATS;
use crate::chain::Prefix;
use crate::epoch::Epoch;
use crate::lineage::{Era, Lineage};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;
use serde::{Deserialize, Serialize};

/// How one zone begins an era.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Opening {
    /// It ends with that era.
    pub lineage: Lineage,
    pub reason: Reason,
    /// By log.
    pub bases: Vec<Base>,
    /// Whether the audit has replayed the logs, which answers any doubt.
    pub is_replayed: bool,
    /// Whether two disks have one write-off. Otherwise a disk that knows of the era has none (rule 22).
    pub keeps_write_off: bool,
    /// By seat, whether the audit has found that the bases have all that the disk has settled (rule 28).
    pub is_covered: [bool; SEATS],
}

/// The log with which an era begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Base {
    pub log: Prefix,
    /// How much of it was known to be committed.
    pub settled: u64,
}

/// Why an audit has not passed. Zones are named by their places.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Objection {
    /// It needs answers, by zone and seat.
    Asks(BTreeMap<(usize, u8), Inquiry>),
    /// These zones have a fork, or two disks that may lack an era. Their third disks must settle that.
    Awaits(Vec<usize>),
    /// These have one that all three cannot settle.
    Undecided(Vec<usize>),
    Old(Vec<usize>),
}

/// What the auditor has found so far, by the logs that it was given. An audit is tried again whenever
/// evidence has come, and under each attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Memo {
    /// With whether a replay was due.
    counts: BTreeMap<(Vec<Counted>, bool), Findings>,
    replays: BTreeMap<Vec<Prefix>, Vec<usize>>,
}

/// A log's end, and how many of its entries are settled and proven.
type Counted = (Prefix, u64, u64);

/// The era that is to open.
pub(crate) struct Motion<'a> {
    pub id: Epoch,
    pub unix_ms: u64,
    pub by: &'a Audit,
    pub reason: Reason,
    /// Whether some recorder has met a sign of two histories.
    pub is_doubted: bool,
}

fn none_old(zones: Vec<usize>) -> Result<(), Objection> {
    if zones.is_empty() { Ok(()) } else { Err(Objection::Old(zones)) }
}

fn none_asked(inquiries: BTreeMap<(usize, u8), Inquiry>) -> Result<(), Objection> {
    if inquiries.is_empty() { Ok(()) } else { Err(Objection::Asks(inquiries)) }
}

/// Audits what the recorders of all linked zones have said, and returns each zone's opening.
pub(crate) fn audit(
    zones: &[Vec<&Testimony>],
    motion: &Motion,
    memo: &mut Memo,
) -> Result<Vec<Opening>, Objection> {
    let disks = zones.iter().enumerate().flat_map(|(at, it)| it.iter().map(move |disk| (at, disk)));
    let inquiries = disks.filter_map(|(zone, disk)| {
        let prefixes = Some(open_comparisons(disk, &zones[zone])).filter(|it| !it.is_empty())?;
        Some(((zone, disk.report.seat), Inquiry { prefixes, ..Inquiry::default() }))
    });
    none_asked(inquiries.collect())?;

    let forked = Vec::from_iter((0..zones.len()).filter(|&zone| has_fork(&zones[zone])));
    let is_awaited = |zone: &usize| {
        forked.contains(zone) && zones[*zone].len() < SEATS || is_split(&zones[*zone])
    };
    let awaited = Vec::from_iter((0..zones.len()).filter(is_awaited));
    if !awaited.is_empty() && !without!(ForkNeedsThree) {
        return Err(Objection::Awaits(awaited));
    }
    let mut candidates = Vec::from_iter(zones.iter().map(|zone| Side::candidates(zone)));
    let short = (0..zones.len()).filter(|&zone| candidates[zone].is_empty());
    let lineages = Vec::from_iter(zones.iter().flatten().map(|it| &it.report.lineage));
    none_missed(zones, short.clone(), &lineages)?;
    none_old(short.collect())?;

    let is_doubted = motion.is_doubted || !forked.is_empty();
    let mut first_named = None;
    loop {
        let sides = Vec::from_iter(candidates.iter().map(|sides| &sides[0]));
        let lineages = Vec::from_iter(sides.iter().map(|side| &side.lineage));
        none_missed(zones, 0..zones.len(), &lineages)?;
        let old = match judge(&sides, motion, is_doubted, memo) {
            Err(Objection::Old(old)) => old,
            Err(undecided @ Objection::Undecided(_)) if sides.iter().all(|it| it.has_rival) => {
                return judge_fullest(zones, &candidates, motion, memo).unwrap_or(Err(undecided));
            }
            outcome => return outcome,
        };
        let spare = old.iter().copied().find(|&zone| candidates[zone].len() > 1);
        let named = first_named.get_or_insert(old);
        candidates[spare.ok_or_else(|| Objection::Old(named.clone()))?].remove(0);
    }
}

/// Where only a date would choose between histories, there is no need to choose if one has all that the others have.
/// That is so if they were begun, and never written.
fn judge_fullest(
    zones: &[Vec<&Testimony>],
    candidates: &[Vec<Side>],
    motion: &Motion,
    memo: &mut Memo,
) -> Option<Result<Vec<Opening>, Objection>> {
    let fullest = zones.iter().zip(candidates).map(|(zone, sides)| {
        sides.iter().find(|it| zone.len() == SEATS && it.has_everything(zone))
    });
    let outcome = judge(&fullest.collect::<Option<Vec<_>>>()?, motion, true, memo);
    matches!(outcome, Ok(_) | Err(Objection::Asks(_))).then_some(outcome)
}

/// Awaits the third disk of each of these zones whose two may be from before it was recalled, since they lack
/// an era that `others` have seen open (rule 22).
fn none_missed(
    zones: &[Vec<&Testimony>],
    judged: impl Iterator<Item = usize>,
    others: &[&Lineage],
) -> Result<(), Objection> {
    let has_missed = |&zone: &usize| {
        let reports = || zones[zone].iter().map(|it| &it.report);
        zones[zone].len() < SEATS
            && !reports().all(|it| it.standing.is_current)
            && others.iter().any(|other| !reports().any(|it| it.lineage.follows(other)))
            && ![without!(PairKnowsEras), without!(PairAgrees)].contains(&true)
    };
    let awaited = Vec::from_iter(judged.filter(has_missed));
    if awaited.is_empty() { Ok(()) } else { Err(Objection::Awaits(awaited)) }
}

/// Whether one side of each zone make one history.
fn judge(
    sides: &[&Side],
    motion: &Motion,
    is_doubted: bool,
    memo: &mut Memo,
) -> Result<Vec<Opening>, Objection> {
    let strangers = |era| (0..sides.len()).filter(|&zone| !sides[zone].follows(era)).collect();
    let last_used = sides.iter().map(|side| side.last_used).max().unwrap_or_default();
    if sides.iter().any(|side| !side.follows(last_used)) && !without!(UsedEraInAll) {
        // This fails in any order. The dates only choose which zones are named.
        let mut by_calendar = sides.to_vec();
        by_calendar.sort_by_key(|side| Reverse((side.used_at_ms(), side.last_used)));
        by_calendar.into_iter().try_for_each(|side| none_old(strangers(side.last_used)))?;
    }
    // A date may be wrong, so a claim or a linked zone must rule the other history out.
    let is_by_date = sides.iter().all(|side| side.has_rival) && !without!(DateIsNoProof);
    let undecided =
        Vec::from_iter((0..sides.len()).filter(|&zone| sides[zone].is_undecided || is_by_date));
    if !undecided.is_empty() {
        return Err(Objection::Undecided(undecided));
    }
    let mut is_replayed = is_doubted;
    if let Some(auditor) = motion.by.0.as_ref().filter(|_| !without!(Inputs)) {
        is_replayed |= are_of_several_eras(sides);
        let Findings { old, doubted, briefs } = count(sides, &**auditor, is_replayed, memo);
        none_old(old)?;
        is_replayed |= !doubted.is_empty() && !without!(Unproven);
        if is_replayed {
            let differing = replay(sides, &briefs, memo)?;
            none_old(if differing.is_empty() || doubted.is_empty() { differing } else { doubted })?;
        }
    }
    let opening = |side: &&Side| {
        let mut lineage = side.lineage.clone();
        let era = Era { id: motion.id, unix_ms: motion.unix_ms, last_used: side.last_used };
        lineage.push(era, last_used);
        let bases =
            side.bases().map(|(log, it)| Base { log: it.end(), settled: side.settled(log) });
        Opening {
            lineage,
            reason: motion.reason,
            bases: bases.collect(),
            is_replayed,
            keeps_write_off: side.is_paired(),
            is_covered: side.covered(),
        }
    };
    Ok(sides.iter().map(opening).collect())
}

fn count(sides: &[&Side], auditor: &dyn Auditor, is_due: bool, memo: &mut Memo) -> Findings {
    let logs = sides.iter().flat_map(|side| {
        side.bases().map(|(log, it)| (it.end(), it.meta.settled, side.proven(log, it)))
    });
    let ends = sides.iter().map(|side| {
        Vec::from_iter(side.bases().map(|(log, base)| {
            let unproven = base.end().length.saturating_sub(side.proven(log, base));
            LogEnd { summary: &base.summary, unproven }
        }))
    });
    memo.counts
        .entry((logs.collect(), is_due))
        .or_insert_with(|| auditor.count(&Vec::from_iter(ends), is_due))
        .clone()
}

/// An era commits the unproven entries that it begins with. That proves nothing to a disk which its
/// audit did not see.
fn are_of_several_eras(sides: &[&Side]) -> bool {
    let mut eras = sides.iter().flat_map(|side| &side.holders).map(|it| it.report.lineage.last());
    let first = eras.next();
    eras.any(|era| Some(era) != first) && !without!(SeveralEras)
}

fn replay(sides: &[&Side], briefs: &[Vec<u8>], memo: &mut Memo) -> Result<Vec<usize>, Objection> {
    let logs = Vec::from_iter(sides.iter().flat_map(|side| side.bases()).map(|(_, it)| it.end()));
    if let Some(found) = memo.replays.get(&logs) {
        return Ok(found.clone());
    }
    let found = super::replay::replay(sides, briefs).map_err(Objection::Asks)?;
    Ok(memo.replays.entry(logs).or_insert(found).clone())
}
