//! What an opener asks of whom.

use super::member::{Member, standings};
use super::{Need, Opener, Round};
use crate::SEATS;
use crate::address::Address;
use crate::era::audit::Opening;
use crate::message::{EraStatus, Question, Stage};
use crate::recorder::Tuning;
use crate::standing::{Standing, is_quorum, pairs};
use alloc::vec::Vec;
use core::time::Duration;

impl Opener {
    /// Whether this member may go. A zone that needs a recalled recorder waits until two recorders of another
    /// have stored that the era is open, and so does that recorder unless all three are marked (rule 22).
    fn may_go(&self, index: usize, openings: &[Opening]) -> bool {
        let (place, era) = (index / SEATS, self.era);
        let has_pair = |zone: &[Member], counts: &dyn Fn(&Member) -> bool| {
            let standing = |it: &Member| Some(it.report()?.standing).filter(|_| counts(it));
            pairs(standings(zone, standing)).next().is_some()
        };
        let zone = &self.members[SEATS * place..][..SEATS];
        let is_needless = || {
            !self.members[index].is_recalled()
                && has_pair(zone, &|it| it.missing(era) == Some(0) && !it.is_recalled())
        };
        let is_witnessed = || {
            zone.iter().all(|it| it.missing(era).is_some())
                || self
                    .members
                    .chunks(SEATS)
                    .enumerate()
                    .any(|(at, it)| at != place && has_pair(it, &|it| it.is_open(era)))
        };
        !zone.iter().any(Member::is_recalled)
            || is_needless()
            || is_witnessed() && !openings[place].keeps_write_off
            || without!(RecallIsWitnessed)
    }

    /// The zones in which too few recorders have lately been ready to report.
    pub(super) fn silent(&self, tuning: &Tuning, now: Duration) -> Vec<u32> {
        let ready = |number: u32, zone: &[Member]| {
            let is_ready = |status: &EraStatus| match &self.proposal {
                None => status.stage != Stage::Starting,
                Some(_) if without!(EndingEra) => status.standing.is_current,
                Some(it) => status.stage == Stage::Open { era: it.eras[number as usize] },
            };
            standings(zone, |member| {
                let (status, at) = member.era_status.as_ref()?;
                (is_ready(status) && now < *at + tuning.patience).then_some(status.standing)
            })
        };
        let zones = self.zones.iter().zip(self.members.chunks(SEATS));
        let zones =
            Vec::from_iter(zones.map(|(&number, members)| (number, ready(number, members))));
        let needs_witness = |zone: &[Option<Standing>; SEATS]| {
            zone.contains(&None) && zone.iter().flatten().any(|it| it.disk.is_recalled)
        };
        let has_witness = !zones.iter().all(|(_, zone)| needs_witness(zone));
        let silent = zones.into_iter().filter(|&(_, zone)| !(has_witness && is_quorum(zone)));
        silent.map(|(number, _)| number).collect()
    }

    /// What to ask each member whose turn it is.
    pub fn questions(
        &mut self,
        rested: Option<Duration>,
        tuning: &Tuning,
        now: Duration,
    ) -> Vec<(Address, Question)> {
        let is_ending = self.proposal.is_some() || self.accepted > self.marked;
        let asks_all = self.is_first || is_ending || !self.is_canvassing();
        let asked = if asks_all { self.members.len() } else { SEATS };
        if self.members[..asked].iter().all(|member| now < member.ask_at) {
            return Vec::new();
        }
        let (era, mut hindrance) = (self.era, self.objected.clone());
        if self.is_canvassing() {
            let named =
                if self.hearsay.is_empty() { &self.zones[..asked / SEATS] } else { &self.hearsay };
            let silent = self.silent(tuning, now).into_iter();
            hindrance.silent.extend(silent.filter(|zone| named.contains(zone)));
            hindrance.silent.sort_unstable();
            hindrance.silent.dedup();
        }
        let canvass = || Question::Canvass { hindrance: hindrance.clone(), rested };
        let must_wait = |index| matches!(&self.round, Round::Go(it) if !self.may_go(index, it));
        let waits = Vec::from_iter((0..asked).map(must_wait));
        let Need { reason, unless_served } = self.need;
        let mut questions = Vec::new();
        let members = self.members[..asked].iter_mut().enumerate();
        for (index, member) in members.filter(|(_, it)| now >= it.ask_at) {
            member.ask_at = now + tuning.poll;
            let attempt = member.report().map(|report| report.attempt);
            let to = Address { zone: self.zones[index / SEATS], seat: (index % SEATS) as u8 };
            let is_peer = to.zone == self.address.zone && to != self.address;
            let question = match (&self.round, attempt, member.missing(era)) {
                (Round::Promise(_), ..) if unless_served.is_some() && !is_peer => canvass(),
                (Round::Promise(_) | Round::Mark(_) | Round::Accept(_), None, _) => {
                    Question::Promise { era, reason, unless_served }
                }
                (Round::Accept(ending), Some(attempt), None) => {
                    Question::Accept { attempt, era, ending: ending.clone() }
                }
                // It must go on hearing of this opener, or it would become one itself.
                (Round::Promise(_), ..) if now < member.arrives_until => canvass(),
                (Round::Promise(_), Some(attempt), _) if member.inquiry.is_some() => {
                    Question::Examine {
                        attempt,
                        era,
                        inquiry: member.inquiry.clone().unwrap_or_default(),
                    }
                }
                (Round::Go(_), None, _) if without!(ReportBeforeGo) => {
                    Question::Promise { era, reason, unless_served }
                }
                (Round::Mark(openings) | Round::Go(openings), Some(attempt), None) => {
                    Question::Mark { attempt, opening: openings[index / SEATS].clone() }
                }
                (Round::Go(_), _, Some(0)) if waits[index] => canvass(),
                (Round::Go(_), Some(attempt), Some(0)) if !member.is_open(era) => {
                    Question::Go { attempt, era }
                }
                (Round::Go(_), None, _) | (Round::Go(_), _, Some(0)) => continue,
                _ => canvass(),
            };
            questions.push((to, question));
        }
        questions
    }
}
