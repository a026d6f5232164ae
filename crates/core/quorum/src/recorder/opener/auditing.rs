//! The opener's audit, which is [a job](crate::recorder::jobs). The opener goes on asking meanwhile, so that nobody
//! takes its place.

use super::{Member, Opener, Round};
use crate::SEATS;
use crate::epoch::Epoch;
use crate::era::audit::{Memo, Motion, Objection, Opening, audit};
use crate::era::auditor::Audit;
use crate::era::reason::Reason;
use crate::message::Hindrance;
use crate::recorder::Tuning;
use alloc::vec::Vec;
use core::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Auditing {
    No,
    Due,
    Begun,
}

pub(crate) struct Audited {
    pub era: Epoch,
    pub memo: Memo,
    pub verdict: Result<Vec<Opening>, Objection>,
}

impl Opener {
    /// It audits the testimonies as they are now. Any that come meanwhile count as if they had come afterwards.
    pub fn next_job(
        &mut self,
        by: &Audit,
        memo: &Memo,
        unix_ms: u64,
    ) -> Option<impl FnOnce() -> Audited + Send + use<>> {
        (self.auditing == Auditing::Due).then(|| self.auditing = Auditing::Begun)?;
        let testimonies = Vec::from_iter(self.members.iter().map(|it| it.testimony.clone()));
        let (era, reason, by, mut memo) = (self.era, self.reason(), by.clone(), memo.clone());
        let is_doubted = self.is_doubted || reason.is_doubt() && !without!(DoubtTravels);
        Some(move || {
            let zones =
                testimonies.chunks(SEATS).map(|it| it.iter().flatten().map(|it| &**it).collect());
            let motion = Motion { id: era, unix_ms, by: &by, reason, is_doubted };
            let verdict = audit(&Vec::from_iter(zones), &motion, &mut memo);
            Audited { era, memo, verdict }
        })
    }

    pub fn take_verdict(
        &mut self,
        era: Epoch,
        verdict: Result<Vec<Opening>, Objection>,
        tuning: &Tuning,
        now: Duration,
    ) {
        if (era, self.auditing) != (self.era, Auditing::Begun) {
            return;
        }
        self.auditing = Auditing::No;
        let numbers = |places: Vec<usize>| places.into_iter().map(|it| self.zones[it]).collect();
        let none = Hindrance::default();
        self.objected = match verdict {
            Ok(openings) => {
                invariant!(openings.len() == self.zones.len(), "an era spans every linked zone");
                let is_last = |opening: &Opening| opening.lineage.last() == self.era;
                invariant!(openings.iter().all(is_last), "every zone begins the same era");
                self.objected = none;
                return self.enter(Round::Mark(openings), now);
            }
            Err(Objection::Asks(inquiries)) => {
                for ((zone, seat), inquiry) in inquiries {
                    let member = &mut self.members[SEATS * zone + usize::from(seat)];
                    (member.inquiry, member.ask_at) = (Some(inquiry), now);
                }
                return;
            }
            Err(Objection::Awaits(zones)) => Hindrance { silent: numbers(zones), ..none },
            Err(Objection::Undecided(zones)) => Hindrance { undecided: numbers(zones), ..none },
            Err(Objection::Old(zones)) => Hindrance { old: numbers(zones), ..none },
        };
        // A third disk that has yet to report may have what the others lack.
        let is_heard = |it: &Member| it.testimony.is_some() || it.era_status.is_none();
        if self.round == Round::Promise(false) && self.members.iter().all(is_heard) {
            self.canvass_again(now, now + tuning.fetch_retry);
        }
    }

    /// The weightiest that it has heard of. An earlier opener's doubt has come with its promise, so this one replays too.
    /// A recorder that has missed an era may still have the reason for that one.
    fn reason(&self) -> Reason {
        let reports = self.members.iter().filter_map(Member::report);
        let weighed = reports.filter_map(|it| {
            let reason = it.reason?;
            let is_earlier = reason != self.need.reason;
            Some((
                (it.standing.disk.doubts, it.lineage.opened, reason.is_doubt(), is_earlier),
                reason,
            ))
        });
        weighed.max_by_key(|it| it.0).map_or(self.need.reason, |it| it.1)
    }
}
