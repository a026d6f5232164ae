//! Which of a zone's disks are of one history, and the best of their logs (rules 12 and 16).

use super::branches::Branches;
use super::report::{LogReport, Testimony};
use crate::SEATS;
use crate::chain::Prefix;
use crate::epoch::{Epoch, Rank, mark};
use crate::lineage::Lineage;
use alloc::vec::Vec;
use core::cmp::Reverse;

/// What the other disks' logs must be compared with before a zone's sides can be told.
pub(super) fn open_comparisons(disk: &Testimony, zone: &[&Testimony]) -> Vec<(usize, Prefix)> {
    let of_log = |(log, own): (usize, &LogReport)| {
        let epoch = own.meta.epoch;
        let prefixes = zone.iter().map(move |other| &other.report.logs[log]).flat_map(move |it| {
            let end = (it.meta.epoch == epoch).then(|| it.end());
            end.into_iter().chain([it.settled()]).chain(it.claims.prefixes.iter().copied())
        });
        prefixes.map(move |prefix| (log, prefix))
    };
    let all = disk.report.logs.iter().enumerate().flat_map(of_log);
    let mut open = Vec::from_iter(all.filter(|&(log, it)| disk.holds(log, it).is_none()));
    open.sort_unstable();
    open.dedup();
    open
}

pub(super) fn holds(disk: &Testimony, log: usize, prefix: Prefix) -> bool {
    disk.holds(log, prefix).expect("every comparison has been made")
}

/// Whether nothing that `one` has settled rules out `other`, nor does its lineage.
fn tolerates(one: &Testimony, other: &Testimony) -> bool {
    let (own, theirs) = (&one.report.lineage, &other.report.lineage);
    let metas = Vec::from_iter(other.report.logs.iter().map(|it| it.meta));
    let is_kin = own.opened < theirs.opened
        || ((own.knows(theirs.opened) || without!(KnownEra))
            && own.admits(theirs, metas.iter().map(|it| it.epoch)));
    let logs = one.report.logs.iter().zip(&metas).enumerate();
    let mut covered = logs.filter(|(_, (own, theirs))| {
        // Rule 6: a mark applies to the logs of its epoch and of later ones.
        theirs.settled >= own.meta.settled || theirs.rank().epoch > own.meta.epoch
    });
    is_kin && covered.all(|(log, (own, _))| holds(other, log, own.settled()))
}

fn agree(one: &Testimony, other: &Testimony) -> bool {
    (tolerates(one, other) && tolerates(other, one)) || without!(Sides)
}

/// Whether two disks of one era hold other entries under one epoch, or have settled other entries.
/// It takes a node that has gone back to its own past, and only the third disk can settle it.
pub(super) fn has_fork(zone: &[&Testimony]) -> bool {
    let differ = |one: &Testimony, other: &Testimony| {
        let mut logs = one.report.logs.iter().zip(&other.report.logs).enumerate();
        !agree(one, other)
            || logs.any(|(log, (own, theirs))| {
                let (own_rank, their_rank) = (own.meta.rank(), theirs.meta.rank());
                own.meta.epoch == theirs.meta.epoch
                    && own_rank <= their_rank
                    && !holds(other, log, own.end())
            })
    };
    let mut pairs = zone.iter().flat_map(|one| zone.iter().map(move |other| (one, other)));
    pairs.any(|(a, b)| a.report.lineage.opened == b.report.lineage.opened && differ(a, b))
}

/// Whether there are just two disks, which may be old and are of two histories. Neither outweighs the other.
pub(super) fn is_split(zone: &[&Testimony]) -> bool {
    let is_sure = zone.iter().all(|it| it.report.standing.is_current) || without!(PairAgrees);
    !is_sure && matches!(zone, [one, other] if !agree(one, other))
}

/// The disks of a zone that are of one history.
pub(super) struct Side<'a> {
    disks: Vec<&'a Testimony>,
    pub lineage: Lineage,
    /// By log, the disk that has the best.
    pub holders: Vec<&'a Testimony>,
    pub last_used: Epoch,
    /// Whether some log has two branches, either of which may have been committed.
    pub is_undecided: bool,
    /// Whether only a date puts it before a side that has written a history of its own.
    pub has_rival: bool,
}

impl<'a> Side<'a> {
    /// The sides that a zone may go on with: that of most disks, or else the later one. Another may
    /// take its place, unless the first has written a history of its own.
    pub fn candidates(zone: &[&'a Testimony]) -> Vec<Self> {
        let members = |set: usize| (0..zone.len()).filter(move |disk| set >> disk & 1 == 1);
        let is_side = |&set: &usize| {
            members(set).all(|a| members(set).all(|b| a >= b || agree(zone[a], zone[b])))
        };
        let sets = Vec::from_iter((1..1 << zone.len()).filter(is_side));
        let largest =
            sets.iter().filter(|&&set| !sets.iter().any(|&it| it != set && it & set == set));
        let side = |&set: &usize| Self::of(members(set).map(|it| zone[it]).collect(), zone);
        let mut sides = Vec::from_iter(largest.map(side));
        sides.sort_by_key(|side| {
            // A disk that was away when the other two went back is on the sides of both their histories.
            let is_shared = side.disks.len() > 1 && !without!(BegunLast);
            let begun_ms =
                side.lineage.era(side.lineage.last()).filter(|_| is_shared).map(|it| it.unix_ms);
            let disks = if without!(Majority) { None } else { Some((side.disks.len(), begun_ms)) };
            Reverse((disks, side.lineage.last()))
        });
        let Some((lineage, used)) = sides.first().map(|it| (it.lineage.clone(), it.last_used))
        else {
            return sides;
        };
        sides.retain(|it| it.bears_out(zone));
        let shared =
            Vec::from_iter(sides.iter().filter(|it| it.disks.len() > 1).map(|it| it.last_used));
        sides.retain(|it| it.lineage == lineage || it.lineage.knows(used));
        sides
            .iter_mut()
            .for_each(|it| it.has_rival = shared.iter().any(|&era| !it.lineage.knows(era)));
        sides
    }

    fn of(disks: Vec<&'a Testimony>, zone: &[&Testimony]) -> Self {
        let latest = disks.iter().max_by_key(|it| it.report.lineage.opened);
        let latest = &latest.expect("a side has a disk").report;
        let mut lineage = latest.lineage.clone();
        disks.iter().for_each(|disk| lineage.add_unopened(&disk.report.lineage));
        let is_safe = |log: usize, disk: &Testimony| {
            let is_unjudged =
                [without!(Branches), without!(EitherBranch), without!(ForkNeedsThree)];
            is_unjudged.contains(&true) || Branches { log, disks: &disks, zone }.is_safe(disk)
        };
        let holder = |log: usize| {
            let merit = |disk: &&&'a Testimony| {
                let Rank { epoch, length } = disk.report.logs[log].meta.rank();
                let logs = || disks.iter().map(|it| &it.report.logs[log]);
                let settled = logs().filter(|it| holds(disk, log, it.settled())).count();
                let ends = logs().filter(|it| it.meta.epoch == epoch && holds(disk, log, it.end()));
                let support = (!without!(Branches)).then(|| (settled, ends.count()));
                (epoch, is_safe(log, disk), support, length)
            };
            let whole = disks.iter().filter(|it| !it.report.logs[log].meta.partial);
            *whole.max_by_key(merit).unwrap_or(&disks[0])
        };
        let holders = Vec::from_iter((0..latest.logs.len()).map(holder));
        let ranks = holders.iter().enumerate().map(|(log, it)| it.report.logs[log].meta.rank());
        let is_undecided = holders.iter().enumerate().any(|(log, it)| !is_safe(log, it));
        Self {
            last_used: lineage.last_used(ranks),
            disks,
            lineage,
            holders,
            is_undecided,
            has_rival: false,
        }
    }

    /// Each log with which the side would begin an era.
    pub fn bases(&self) -> impl Iterator<Item = (usize, &'a LogReport)> {
        self.holders.iter().enumerate().map(|(log, holder)| (log, &holder.report.logs[log]))
    }

    pub fn settled(&self, log: usize) -> u64 {
        self.disks.iter().map(|it| it.report.logs[log].meta.settled).max().unwrap_or(0)
    }

    /// How many entries of a base are proven to have been committed: by a stored mark, or by two
    /// receipts. That two disks hold an entry is no proof, since one may have fetched it.
    pub fn proven(&self, log: usize, base: &LogReport) -> u64 {
        let mut receipts = [None; SEATS];
        for Testimony { report, .. } in &self.disks {
            receipts[usize::from(report.seat)] = report.logs[log].receipt;
        }
        let mark = mark(receipts).filter(|mark| mark.epoch == base.meta.epoch);
        mark.map_or(0, |mark| mark.length).max(self.settled(log))
    }

    /// Whether its logs have all that anybody in the zone knows to have been committed.
    fn bears_out(&self, zone: &[&Testimony]) -> bool {
        self.bases().all(|(log, base)| {
            let rank = base.meta.rank();
            let is_met = |disk: &&Testimony| {
                let claims = &disk.report.logs[log].claims;
                claims.are_reached_by(rank)
                    && claims.prefixes.iter().all(|&it| holds(self.holders[log], log, it))
            };
            self.settled(log) <= rank.length && (zone.iter().all(is_met) || without!(Claims))
        })
    }

    /// Whether every log goes on from what `era` began with.
    pub fn follows(&self, era: Epoch) -> bool {
        let lineages = || self.disks.iter().map(|it| &it.report.lineage);
        self.lineage.knows(era)
            && self.bases().all(|(_, base)| base.meta.rank().epoch >= era)
            && lineages().all(|it| it.last() < era || it.knows(era))
    }

    /// By seat, whether that disk is of this side, and the bases have all that it has settled.
    pub fn covered(&self) -> [bool; SEATS] {
        let is_covered = |disk: &&Testimony| {
            let mut logs = disk.report.logs.iter().zip(&self.holders).enumerate();
            logs.all(|(log, (own, holder))| holds(holder, log, own.settled()))
        };
        core::array::from_fn(|seat| {
            self.disks.iter().find(|it| usize::from(it.report.seat) == seat).is_some_and(is_covered)
        })
    }

    /// How many entries of a log's base a disk is seen to have.
    pub fn held_by(&self, disk: &Testimony, log: usize) -> u64 {
        let (own, holder) = (&disk.report.logs[log], self.holders[log]);
        let is_held = |it: &Prefix| {
            holder.holds(log, *it) == Some(true)
                && it.length <= holder.report.logs[log].end().length
        };
        [own.end(), own.settled()].into_iter().find(is_held).map_or(0, |it| it.length)
    }

    /// The disk that lacks least of the bases. One that has begun stays, or a late report would restart every zone's replay.
    pub fn replayer(&self) -> &'a Testimony {
        let held = |disk: &&&Testimony| {
            self.bases().map(|(log, _)| u128::from(self.held_by(disk, log))).sum::<u128>()
        };
        self.disks.iter().max_by_key(|it| (it.has_replayed(), held(it))).expect("a side has a disk")
    }

    /// Whether it has no rival, and its logs are seen to begin with every log on every disk. Then nothing is given up for it.
    pub fn has_everything(&self, zone: &[&Testimony]) -> bool {
        let has_log =
            |(log, it): (usize, &LogReport)| self.holders[log].holds(log, it.end()) == Some(true);
        !self.has_rival && zone.iter().all(|disk| disk.report.logs.iter().enumerate().all(has_log))
    }

    /// Whether two of its disks have one write-off.
    pub fn is_paired(&self) -> bool {
        let standings = Vec::from_iter(self.disks.iter().map(|it| it.report.standing));
        (0..standings.len())
            .any(|one| standings[..one].iter().any(|it| it.is_paired_with(&standings[one])))
    }

    pub fn used_at_ms(&self) -> u64 {
        self.lineage.era(self.last_used).map_or(0, |era| era.unix_ms)
    }
}
