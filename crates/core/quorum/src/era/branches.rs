//! Which branch of a fork may have been committed (rule 16).
//!
//! A commit takes two receipts, and one of the disks that gave them may have been lost or put back since.

use super::report::{LogReport, Testimony};
use super::side::holds;
use alloc::vec::Vec;

/// The copies of one log on the disks of one history.
pub(super) struct Branches<'a> {
    pub log: usize,
    pub disks: &'a [&'a Testimony],
    /// All that have reported, for their claims.
    pub zone: &'a [&'a Testimony],
}

impl Branches<'_> {
    /// Whether no disk of its epoch has more that may have been committed.
    pub fn is_safe(&self, disk: &Testimony) -> bool {
        self.disks.iter().filter(|it| self.are_of_one_epoch(disk, it)).all(|other| {
            self.includes(disk, other) || self.part(disk, other) && !self.may_win(other, disk)
        })
    }

    /// Whether the first entry in which `branch` differs from `rival` may have been committed.
    fn may_win(&self, branch: &Testimony, rival: &Testimony) -> bool {
        let settled = self.disks.iter().map(|it| self.of(it).settled());
        let claimed = self.zone.iter().flat_map(|it| &self.of(it).claims.prefixes).copied();
        let committed = Vec::from_iter(settled.chain(claimed));
        let is_proven = |one: &Testimony, other: &Testimony| {
            committed.iter().any(|&it| holds(one, self.log, it) && !holds(other, self.log, it))
        };
        if is_proven(branch, rival) || is_proven(rival, branch) {
            return is_proven(branch, rival);
        }
        // Within an epoch, a disk trades one branch for another only by going back across a start.
        let has_gone_back =
            |it: &Testimony| it.report.standing.disk.was_put_back && !without!(WasPutBack);
        let seats = [branch, rival].map(|it| it.report.seat);
        let third = self.disks.iter().find(|it| !seats.contains(&it.report.seat));
        has_gone_back(rival)
            || third.is_none_or(|third| match [branch, rival].map(|it| self.part(third, it)) {
                [_, true] => true,
                [true, false] => has_gone_back(third),
                [false, false] => !(third.report.standing.is_current || third.report.is_intact),
            })
    }

    /// Whether the two have other entries under one epoch.
    fn part(&self, one: &Testimony, other: &Testimony) -> bool {
        self.are_of_one_epoch(one, other)
            && !self.includes(one, other)
            && !self.includes(other, one)
    }

    fn includes(&self, one: &Testimony, other: &Testimony) -> bool {
        holds(one, self.log, self.of(other).end())
    }

    fn are_of_one_epoch(&self, one: &Testimony, other: &Testimony) -> bool {
        let [one, other] = [one, other].map(|it| self.of(it).meta);
        one.epoch == other.epoch && !one.partial && !other.partial
    }

    fn of<'a>(&self, disk: &'a Testimony) -> &'a LogReport {
        &disk.report.logs[self.log]
    }
}
