//! Whether a recorder is in the present era, and what it does when it is not (rules 11 and 13).
//!
//! Only a recorder that is *open* in an era reads or writes cells. A recorder that is *closed* rejoins if both
//! its peers are open, waits if somebody else is seeing to it, and otherwise opens an era itself.

use super::alarmist::{Alarmist, LaterStarts};
use super::ledger::Ledger;
use super::opener::{Audited, Need, Opener, Outcome, Scope};
use super::phase::RecorderPhase;
use super::tuning::Tuning;
use super::turns::Place;
use crate::SEATS;
use crate::address::Address;
use crate::epoch::{Epoch, Instance};
use crate::era::audit::Memo;
use crate::era::auditor::Audit;
use crate::era::ending::{Proposal, Setback};
use crate::era::reason::{Cause, Reason, Sign};
use crate::lineage::Ending;
use crate::message::{Answer, EraStatus, Hindrance, Question, Route, Stage};
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;

/// Recorders that close together wait for each other's canvass, in the order of their addresses.
const MAX_TURNS: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Membership {
    pub address: Address,
    scope: Scope,
    pub stage: Stage,
    /// As in its [standing](crate::standing::Standing).
    pub is_current: bool,
    /// The last era that this start has promised.
    pub promised: Epoch,
    /// The era of which word has closed it. Peers that are open in an earlier one are no help.
    later_era: Epoch,
    /// Why the era in which it is open was opened, or else why it is closed, as far as it has been told.
    pub reason: Option<Reason>,
    /// While it is closed beside two peers that serve, the seats of those that it does not hear.
    unheard: Vec<u8>,
    /// Each peer's last word, and when that came.
    peers: [Option<(EraStatus, Duration)>; 2],
    /// By member: its start, and the latest time on that one's clock that it has told.
    clocks: Vec<(Epoch, Duration)>,
    /// By peer, after an absence: the time in which it waits for an answer that has yet to come.
    awaited: [Option<Range<Duration>>; 2],
    pub alarmist: Alarmist,
    poll_at: Duration,
    /// Whose turn it is to be polled, while it is open.
    polled: usize,
    /// Until then another recorder is taken to be opening an era.
    led_until: Duration,
    lead_at: Duration,
    place: Place,
    /// The first of those from which it has heard that an era is being opened, and until when.
    first_opener: Option<(Place, Duration)>,
    hindrance: Hindrance,
    opener: Option<Opener>,
    /// How many this boot has had.
    openers: u64,
    memo: Memo,
    /// The last era in which it has asked for an ending to be accepted.
    proposed: Epoch,
    pub setback: Setback,
}

/// What a recorder must do about what it has heard.
#[derive(PartialEq, Eq)]
pub(super) enum Verdict {
    Stay,
    StartAgain,
    /// It is an image of its own earlier memory.
    Doubt,
    End(Ending),
}

impl Membership {
    pub fn new(address: Address, scope: Scope) -> Self {
        let Scope { linked, count } = &scope;
        assert!(linked.is_sorted() && linked.contains(&address.zone), "a zone is linked to itself");
        Self {
            address,
            stage: Stage::Starting,
            is_current: false,
            promised: Epoch::default(),
            later_era: Epoch::default(),
            reason: None,
            unheard: Vec::new(),
            peers: Default::default(),
            clocks: vec![Default::default(); SEATS * *count as usize],
            awaited: Default::default(),
            alarmist: Alarmist::default(),
            poll_at: Duration::ZERO,
            polled: address.seat.into(),
            led_until: Duration::ZERO,
            lead_at: Duration::ZERO,
            place: Place::new(address, None, Duration::ZERO),
            first_opener: None,
            hindrance: Hindrance::default(),
            opener: None,
            openers: 0,
            memo: Memo::default(),
            proposed: Epoch::default(),
            setback: Setback::Interrupted,
            scope,
        }
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Open { .. })
    }

    /// It has been away. If it was put back, a peer that knows better may be the only one that can tell, so
    /// it waits for both. It cannot wait for ever, since that peer may be dead.
    pub fn wake(&mut self, tuning: &Tuning, now: Duration) {
        (self.awaited, self.poll_at) = ([(); 2].map(|()| Some(now..now + tuning.patience)), now);
        self.alarmist = Alarmist::default();
    }

    /// Whether it hears writers, and gives receipts.
    #[inline]
    pub fn takes_entries(&self, now: Duration) -> bool {
        self.is_open() && !self.awaited.iter().flatten().any(|it| it.contains(&now))
    }

    /// Its phase while it is closed.
    pub fn phase(&self) -> RecorderPhase {
        match self.stage {
            Stage::Marking { missing: entries @ 1.., .. } => RecorderPhase::Merging { entries },
            _ if !self.unheard.is_empty() => RecorderPhase::Waiting { seats: self.unheard.clone() },
            _ if !self.hindrance.undecided.is_empty() => {
                RecorderPhase::Undecided { zones: self.hindrance.undecided.clone() }
            }
            _ if self.hindrance.old.is_empty() => {
                RecorderPhase::Opening { silent: self.hindrance.silent.clone() }
            }
            _ => RecorderPhase::Outdated { zones: self.hindrance.old.clone() },
        }
    }

    /// A recorder's place among those of all zones.
    pub fn member(&self, Address { zone, seat }: Address) -> Option<usize> {
        let is_known = zone < self.scope.count && usize::from(seat) < SEATS;
        is_known.then(|| SEATS * zone as usize + usize::from(seat))
    }

    fn is_linked(&self, to: Address) -> bool {
        self.scope.linked.binary_search(&to.zone).is_ok()
    }

    pub fn propose(&mut self, boot: Epoch, proposal: Proposal, now: Duration) {
        self.setback = Setback::Interrupted;
        if self.is_open() && proposal.eras.len() == self.scope.count as usize {
            let nonce = self.next_nonce(boot);
            self.opener = Some(Opener::proposing(self.address, &self.scope, proposal, nonce, now));
        }
    }

    /// Whether an ending that it has proposed may yet be decided. `marked` is its lineage's last era.
    pub fn is_proposing(&self, marked: Epoch) -> bool {
        self.proposed > marked || self.opener.as_ref().is_some_and(Opener::has_proposal)
    }

    pub fn start(&mut self) {
        self.leave_era();
        (self.stage, self.is_current, self.promised) = (Stage::Starting, false, Epoch::default());
        (self.peers, self.opener) = Default::default();
    }

    pub fn close(&mut self, tuning: &Tuning, now: Duration) {
        let place = self.scope.linked.partition_point(|&it| it < self.address.zone);
        let turn = MAX_TURNS.min((SEATS * place) as u32 + u32::from(self.address.seat));
        self.leave_era();
        (self.stage, self.peers) = (Stage::Closed, Default::default());
        (self.poll_at, self.lead_at) = (now, now + tuning.start_retry / 2 * turn);
    }

    fn leave_era(&mut self) {
        self.reason = self.reason.filter(|_| !self.is_open());
        self.unheard.clear();
    }

    pub fn note_sign(&mut self, sign: Sign) {
        self.reason = Some(Reason { by: self.address, cause: Cause::Doubt(sign) });
    }

    /// Why it is closed, if that is a doubt or another's word.
    pub fn known_reason(&self, ledger: &Ledger) -> Option<Reason> {
        let stored = Reason { by: self.address, cause: Cause::Doubt(Sign::Stored) };
        match self.reason.filter(|_| !self.is_open()) {
            told if ledger.disk.doubts => told.filter(Reason::is_doubt).or(Some(stored)),
            told => told,
        }
    }

    fn need(&self, ledger: &Ledger) -> Need {
        let cause = if ledger.disk.is_recalled { Cause::Recall } else { Cause::Stopped };
        let reason = self.known_reason(ledger).unwrap_or(Reason { by: self.address, cause });
        Need { reason, unless_served: Some(self.later_era).filter(|_| !ledger.disk.doubts) }
    }

    /// Closes, and opens an era without waiting for anybody's turn.
    pub fn demand_audit(&mut self, tuning: &Tuning, now: Duration) {
        self.close(tuning, now);
        (self.lead_at, self.led_until) = (now, now);
    }

    pub fn open(&mut self, era: Epoch) {
        (self.stage, self.is_current) = (Stage::Open { era }, true);
        (self.hindrance, self.memo, self.first_opener, self.later_era) = Default::default();
        self.place = Place::new(self.address, None, Duration::ZERO);
        self.opener.take_if(|opener| opener.has_closed_nobody());
    }

    /// Promises an era, and gives up opening any lower one. The first reason stands, unless a doubt comes.
    pub fn promise(&mut self, era: Epoch, reason: Reason, tuning: &Tuning, now: Duration) {
        if era > self.promised {
            self.close(tuning, now);
            self.promised = era;
            self.reason =
                self.reason.filter(|it| it.is_doubt() || !reason.is_doubt()).or(Some(reason));
        }
        self.opener.take_if(|opener| opener.era() < era);
    }

    /// Takes note of a request, and returns the latest time that its sender had told before.
    pub fn note(
        &mut self,
        route: Route,
        question: &Question,
        ledger: &Ledger,
        tuning: &Tuning,
        now: Duration,
    ) -> Duration {
        let (is_own, until) = (route.from == self.address, now + tuning.patience);
        let place = match *question {
            Question::Canvass { .. } if is_own => Some(self.place),
            Question::Canvass { rested, .. } => Some(Place::new(route.from, rested, now)),
            Question::Promise { .. } | Question::Examine { .. } | Question::Mark { .. } => {
                (!self.is_open()).then(|| Place::new(route.from, None, now))
            }
            _ => None,
        };
        let place = place.filter(|_| self.is_linked(route.from));
        if let Some(place) = place {
            let stays = |&(first, until): &(Place, Duration)| {
                now < until && first.address != place.address && first < place
            };
            self.first_opener = self.first_opener.filter(stays).or(Some((place, until)));
        }
        match question {
            Question::Starts | Question::Survey { .. } => {
                ledger.peer(route.from).into_iter().for_each(|peer| self.peers[peer] = None);
            }
            Question::Canvass { hindrance, .. } => {
                if place.is_some_and(|it| it < self.place) {
                    self.opener.take_if(|opener| opener.is_canvassing());
                }
                if let Some(place) = place.filter(|_| is_own || self.opener.is_none()) {
                    self.hindrance = hindrance.clone();
                    if place.leads(self.place) {
                        self.led_until = until;
                    }
                }
            }
            Question::Promise { era, .. }
            | Question::Examine { era, .. }
            | Question::Go { era, .. }
            | Question::Accept { era, .. }
                if *era >= self.promised =>
            {
                self.led_until = until
            }
            Question::Mark { opening, .. } if opening.lineage.last() == self.promised => {
                (self.hindrance, self.led_until) = (Hindrance::default(), until);
            }
            _ => {}
        }
        let Some(member) = self.member(route.from) else { return Duration::ZERO };
        let (attempt, told) = self.clocks[member];
        let told = if attempt == route.attempt { told } else { Duration::ZERO };
        self.clocks[member] = (route.attempt, told.max(route.sent));
        told
    }

    pub fn first_opener(&self, now: Duration) -> Option<Address> {
        self.first_opener.filter(|&(_, until)| now < until).map(|(place, _)| place.address)
    }

    /// The peers that have lately answered.
    fn heard(&self, tuning: &Tuning, now: Duration) -> impl Iterator<Item = &EraStatus> {
        let patience = tuning.patience;
        let heard = self.peers.iter().flatten().filter(move |(_, at)| now < *at + patience);
        let is_outdated =
            |it: &EraStatus| matches!(it.stage, Stage::Open { era } if era < self.later_era);
        heard.map(|(it, _)| it).filter(move |it| !is_outdated(it))
    }

    /// Whether an opener is at work.
    pub fn is_led(&self, now: Duration) -> bool {
        now < self.led_until
    }

    /// Whether an answer is to be heard at all (rule 25).
    pub fn believes(&self, from: Address, answer: &Answer, ledger: &Ledger) -> bool {
        let peer = ledger.peer(from);
        match answer {
            Answer::EraStatus(status) => status.is_coherent() || without!(Coherence),
            Answer::Report(report) if !without!(Coherence) => {
                report.seat == from.seat
                    && (peer.is_none() || report.logs.len() == ledger.replicas.len())
                    && report.logs.iter().all(|it| it.meta.settled <= it.meta.length)
            }
            _ => true,
        }
    }

    pub fn hear(
        &mut self,
        Route { to: from, sent, .. }: Route,
        answer: &Answer,
        ledger: &Ledger,
        tuning: &Tuning,
        now: Duration,
    ) -> Verdict {
        if let Answer::Ended(ending) = answer {
            return Verdict::End(ending.clone());
        }
        self.opener.iter_mut().for_each(|opener| opener.hear(from, answer, tuning, now));
        let Answer::EraStatus(era_status) = answer else { return Verdict::Stay };
        let peer = ledger.peer(from).filter(|_| self.stage != Stage::Starting);
        // It has heard from a time that this boot has not reached: this is an image of its memory.
        let knows_later_time = era_status.your_clock > now && !without!(MemoryImage);
        let disk = &era_status.standing.disk;
        let later_starts = peer.and_then(|peer| LaterStarts::known_to(peer, disk.starts, ledger));
        // A write-off raises a number too, and a recorder that is not sure of its disk has nothing to lose.
        let accuses_both = later_starts == Some(LaterStarts::OfBoth)
            && disk.written_off.is_none()
            && self.is_current;
        let later_era = match (self.stage, era_status.stage) {
            (Stage::Open { era }, Stage::Open { era: theirs }) if theirs > era => {
                (self.is_linked(from) && !without!(LaterEraCloses)).then_some((era, theirs))
            }
            _ => None,
        };
        let is_heeded = (knows_later_time || accuses_both || later_era.is_some())
            && self.alarmist.heeds(from, now);
        if knows_later_time && is_heeded {
            return Verdict::Doubt;
        }
        if let Some((era, theirs)) = later_era.filter(|_| is_heeded) {
            self.close(tuning, now);
            self.later_era = if without!(NoEarlierEra) { era } else { theirs };
        }
        if let Some(peer) = peer {
            self.peers[peer] = Some((era_status.clone(), now));
            self.awaited[peer].take_if(|it| it.start <= sent);
            if later_starts.is_some() && (is_heeded || !accuses_both) {
                return Verdict::StartAgain;
            }
        }
        Verdict::Stay
    }

    pub fn note_arrival(&mut self, from: Address, tuning: &Tuning, now: Duration) {
        self.opener.iter_mut().for_each(|opener| opener.note_arrival(from, tuning, now));
    }

    /// Decides what a closed recorder does, and lets its opener go on.
    pub fn advance(
        &mut self,
        attempt: Epoch,
        ledger: &Ledger,
        audit: &Audit,
        tuning: &Tuning,
        now: Duration,
    ) -> Verdict {
        if self.is_open() {
            self.opener.take_if(|opener| opener.has_closed_nobody() && !opener.has_proposal());
        } else if self.stage != Stage::Starting && self.seek_era(attempt, ledger, tuning, now) {
            return Verdict::StartAgain;
        }
        let need = self.need(ledger);
        let Some(opener) = &mut self.opener else { return Verdict::Stay };
        let outcome = opener.advance(need, audit, tuning, now);
        self.setback = opener.setback.unwrap_or(self.setback);
        match outcome {
            Outcome::Going if opener.is_ending() => self.proposed = opener.era(),
            Outcome::Going => {}
            Outcome::Stuck => self.place = Place::new(self.address, Some(Duration::ZERO), now),
            Outcome::Done => self.opener = None,
            Outcome::Ended(ending) => return Verdict::End(ending),
        }
        Verdict::Stay
    }

    pub fn next_job(
        &mut self,
        by: &Audit,
        unix_ms: u64,
    ) -> Option<impl FnOnce() -> Audited + Send + use<>> {
        self.opener.as_mut()?.next_job(by, &self.memo, unix_ms)
    }

    pub fn finish(
        &mut self,
        Audited { era, memo, verdict }: Audited,
        tuning: &Tuning,
        now: Duration,
    ) {
        if !self.is_open() {
            self.memo = memo;
        }
        if let Some(opener) = &mut self.opener {
            opener.take_verdict(era, verdict, tuning, now);
        }
    }

    /// For one that is closed: becomes an opener, or ceases to be one, by what its peers say. Returns whether it is to
    /// rejoin them.
    fn seek_era(
        &mut self,
        attempt: Epoch,
        ledger: &Ledger,
        tuning: &Tuning,
        now: Duration,
    ) -> bool {
        let (is_led, doubts) = (self.is_led(now), ledger.disk.doubts);
        let heard = || self.heard(tuning, now);
        let open = Vec::from_iter(heard().filter(|it| matches!(it.stage, Stage::Open { .. })));
        let may_rejoin = matches!(open[..], [one, other] if one.stage == other.stage);
        // Two recorders that need an opener outvote a third that sees no such need (rule 28).
        let is_waiting = |peer: &EraStatus| peer.stage == Stage::Closed && !peer.is_content;
        let is_outvoted = heard().any(is_waiting) && !without!(TwoNeedAnOpener);
        let lately = self.peers.iter().flatten().filter(|(_, at)| now < *at + tuning.patience);
        let eras = Vec::from_iter(lately.filter_map(|(it, _)| it.stage.era()));
        let is_believed = !doubts && !is_outvoted && eras.iter().all(|&it| it == eras[0]);
        let may_wait = is_believed && heard().any(|peer| peer.is_content);
        let served = open.iter().find(|it| is_believed && (may_rejoin || it.is_served));
        let served = served.and_then(|it| it.stage.era());
        // The era that it has promised may be about to close its peers, or to take it in.
        let is_pledged =
            is_led && self.promised != Epoch::default() && served <= Some(self.promised);
        self.unheard.clear();
        if let Some(era) = served {
            let is_silent = |&peer: &usize| {
                self.peers[peer].as_ref().is_none_or(|&(_, at)| now >= at + tuning.patience)
            };
            self.unheard = (0..2).filter(is_silent).map(|it| ledger.address_of(it).seat).collect();
            let is_needless = |it: &mut Opener| it.has_closed_nobody() || it.era() < era;
            self.opener.take_if(|it| is_needless(it) && !without!(ServedNeedsNoEra));
        } else if self.opener.is_none() && !is_led && !may_wait && now >= self.lead_at {
            let nonce = self.next_nonce(attempt);
            let opener = Opener::new(self.address, &self.scope, self.need(ledger), nonce, now);
            self.opener = Some(opener.after(&self.hindrance));
        }
        may_rejoin && !doubts && !is_pledged
    }

    /// No two openers share one. It is a home's, so that homes ask first in the new era.
    pub fn next_nonce(&mut self, boot: Epoch) -> u64 {
        self.openers += 1;
        let member = self.member(self.address).unwrap_or(0) as u64;
        Instance::Home.mark(boot.nonce.wrapping_add(self.openers << 16 | member))
    }

    /// A recorder that is closed, or has just woken, polls both peers. Any other polls them and its own seat in the next zone in
    /// turn, so a zone that has been asleep, or has been rolled back with its memory, soon learns of it.
    pub fn questions(
        &mut self,
        ledger: &Ledger,
        tuning: &Tuning,
        now: Duration,
    ) -> Vec<(Address, Question)> {
        let rested = self.place.rested(now);
        let mut questions =
            self.opener.as_mut().map(|it| it.questions(rested, tuning, now)).unwrap_or_default();
        if now >= self.poll_at && self.stage != Stage::Starting {
            let is_calm = self.takes_entries(now);
            self.poll_at = now + if is_calm { tuning.poll } else { tuning.start_retry / 2 };
            let peers = [0, 1].map(|peer| ledger.address_of(peer));
            let next = self.scope.linked.iter().find(|&&it| it > self.address.zone);
            let next = Address { zone: *next.unwrap_or(&self.scope.linked[0]), ..self.address };
            self.polled = (self.polled + 1) % SEATS;
            let in_turn = [peers.get(self.polled).copied().unwrap_or(next)];
            let polled = if is_calm { &in_turn[..] } else { &peers[..] };
            let polled = polled.iter().filter(|&&to| to != self.address);
            questions.extend(polled.map(|&to| (to, Question::Poll)));
        }
        questions
    }
}

#[cfg(test)]
impl Membership {
    /// Drops what only decides when to ask, so that the model check meets fewer states.
    pub fn forget_polls(&mut self) {
        (self.peers, self.opener, self.hindrance) = Default::default();
        self.clocks.fill(Default::default());
        (self.openers, self.polled, self.memo, self.alarmist) = Default::default();
        (self.first_opener, self.reason, self.unheard) = Default::default();
        self.led_until = Duration::ZERO;
    }
}
