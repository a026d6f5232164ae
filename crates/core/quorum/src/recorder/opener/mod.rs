//! Opening an era (rule 13): canvass, promise and audit, mark, go.
//!
//! Any recorder may do this for all the linked zones, and the higher promise wins. The canvass
//! changes nothing, so zones that are running are not stopped for an era that cannot open. Nor are they
//! for one that is not [needed](Need).
//!
//! After a power cut every recorder would like to. So each first canvasses only the first zone,
//! whose recorders say whose [turn](super::turns) it is, and only that one goes on.
//!
//! For an [ending](super::ending), the era spans all zones, and "accept" takes the place of the rest.

mod auditing;
mod member;
mod questions;

pub(super) use auditing::Audited;

use super::tuning::Tuning;
use crate::SEATS;
use crate::address::Address;
use crate::epoch::Epoch;
use crate::era::audit::Opening;
use crate::era::auditor::Audit;
use crate::era::ending::{Proposal, Setback, pending};
use crate::era::reason::{Cause, Reason};
use crate::era::report::Testimony;
use crate::lineage::Ending;
use crate::message::{Answer, Hindrance, Stage};
use crate::standing::pairs;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use auditing::Auditing;
use core::time::Duration;
use member::{Member, has_reported, standings};

/// An era's counter exceeds the highest promise by this much, as writers may start meanwhile.
pub(crate) const HEADROOM: u64 = 16;
const MAX_BACK_OFF: u32 = 16;
/// A canvass that hears nobody new for so many times its patience offers others its turn.
const TURN: u32 = 2;
/// A proposal is tried only once, so each of its rounds has so many times an opener's patience.
pub(crate) const PROPOSAL_PATIENCE: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Opener {
    address: Address,
    scope: Scope,
    /// Those that it asks. Seat `s` of the one in place `z` is member `3 * z + s`.
    zones: Vec<u32>,
    members: Vec<Member>,
    round: Round,
    auditing: Auditing,
    need: Need,
    /// The highest promise that it has heard of, and its own nonce.
    highest: Epoch,
    era: Epoch,
    /// When the round last made progress. A canvass may not end before this.
    moved_at: Duration,
    /// Multiplies its patience, and doubles whenever that runs out.
    back_off: u32,
    /// What the last audit objected to.
    objected: Hindrance,
    /// The zones that were silent to the opener before it. It names no others until it has waited for them.
    hearsay: Vec<u32>,
    /// Whether the first zone says that it is its turn.
    is_first: bool,
    /// Whether any recorder waits for a replay.
    is_doubted: bool,
    proposal: Option<Proposal>,
    pub setback: Option<Setback>,
    /// The highest eras in which it knows an ending to have been accepted, and logs to have been marked.
    accepted: Epoch,
    marked: Epoch,
}

/// Why it asks for promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Need {
    pub reason: Reason,
    /// As in a [`Question::Promise`]. What a canvass has heard may be old, so it asks only its peers for as long as this
    /// is set. Once one of them has promised, two recorders of the zone are closed, and the need is a fact.
    pub unless_served: Option<Epoch>,
}

/// The zones of a plan, as one recorder sees them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Scope {
    /// In rising order, its own included.
    pub linked: Vec<u32>,
    pub count: u32,
}

pub(crate) enum Outcome {
    Going,
    /// It goes on, but another may do better.
    Stuck,
    Done,
    Ended(Ending),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Round {
    Canvass,
    /// With whether a report or evidence has come since the last audit.
    Promise(bool),
    Mark(Vec<Opening>),
    Go(Vec<Opening>),
    Accept(Ending),
}

impl Opener {
    pub fn new(address: Address, scope: &Scope, need: Need, nonce: u64, now: Duration) -> Self {
        let zones = &scope.linked;
        Self {
            address,
            scope: scope.clone(),
            zones: zones.clone(),
            members: vec![Member::default(); SEATS * zones.len()],
            round: Round::Canvass,
            auditing: Auditing::No,
            need,
            highest: Epoch { counter: 0, nonce },
            era: Epoch::default(),
            moved_at: now,
            back_off: 1,
            objected: Hindrance::default(),
            hearsay: Vec::new(),
            is_first: address.zone == zones[0],
            is_doubted: false,
            proposal: None,
            setback: None,
            accepted: Epoch::default(),
            marked: Epoch::default(),
        }
    }

    pub fn after(self, earlier: &Hindrance) -> Self {
        Self { hearsay: earlier.silent.clone(), ..self }
    }

    pub fn proposing(
        by: Address,
        scope: &Scope,
        proposal: Proposal,
        nonce: u64,
        now: Duration,
    ) -> Self {
        let need = Need { reason: Reason { by, cause: Cause::Change }, unless_served: None };
        let mut this = Self::new(by, scope, need, nonce, now);
        (this.proposal, this.back_off) = (Some(proposal), PROPOSAL_PATIENCE);
        this.span_all();
        this
    }

    /// Whether it has a proposal that it has yet to put to anybody.
    pub fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    pub fn is_ending(&self) -> bool {
        matches!(self.round, Round::Accept(_))
    }

    /// Returns whether it asks any more zones than it did.
    fn span_all(&mut self) -> bool {
        let is_new = self.zones.len() < self.scope.count as usize;
        if is_new && !without!(EndingSpansAll) {
            self.zones = (0..self.scope.count).collect();
            self.members = vec![Member::default(); SEATS * self.zones.len()];
        }
        is_new && !without!(EndingSpansAll)
    }

    fn span_linked(&mut self) {
        if self.zones != self.scope.linked {
            let zones = core::mem::replace(&mut self.zones, self.scope.linked.clone());
            let mut zones = zones.iter().flat_map(|zone| [zone; SEATS]);
            self.members.retain(|_| zones.next().is_some_and(|it| self.zones.contains(it)));
        }
    }

    pub fn is_canvassing(&self) -> bool {
        self.round == Round::Canvass
    }

    /// Whether it has yet to learn that its attempt has closed anybody.
    pub fn has_closed_nobody(&self) -> bool {
        self.is_canvassing() || self.need.unless_served.is_some()
    }

    /// The last era for which it has asked for promises.
    pub fn era(&self) -> Epoch {
        self.era
    }

    pub fn hear(&mut self, from: Address, answer: &Answer, tuning: &Tuning, now: Duration) {
        let Ok(place) = self.zones.binary_search(&from.zone) else { return };
        let (era, is_in_first_zone) = (self.era, from.zone == self.scope.linked[0]);
        // The streams are held for an ending, and a promise has its report only when it is asked for again.
        let is_urgent = self.has_proposal() && !self.is_canvassing() || self.is_ending();
        let pause = if is_urgent { Duration::ZERO } else { tuning.start_retry / 4 };
        let member = &mut self.members[SEATS * place + usize::from(from.seat)];
        match answer {
            Answer::EraStatus(era_status) => {
                self.is_doubted |= era_status.standing.disk.doubts;
                if self.round == Round::Canvass {
                    let was_first = self.is_first;
                    if is_in_first_zone {
                        self.is_first = era_status.first_opener.is_none_or(|it| it == self.address);
                    }
                    if member.era_status.is_none() || !was_first && is_in_first_zone {
                        self.moved_at = self.moved_at.max(now);
                    }
                }
                self.marked = self.marked.max(era_status.stage.era().unwrap_or_default());
                let before = member.missing(era);
                member.era_status = Some((era_status.clone(), now));
                self.highest.counter = self.highest.counter.max(era_status.promised.counter);
                let is_replaying = era_status.is_replaying && member.inquiry.is_some();
                let is_awaited = match (&self.round, era_status.stage) {
                    (Round::Canvass, stage) => stage == Stage::Starting,
                    (Round::Promise(_), _) => member.testimony.is_none() || is_replaying,
                    (Round::Mark(_) | Round::Accept(_), _) => member.missing(era) != Some(0),
                    (Round::Go(_), _) => !member.is_open(era),
                };
                if is_awaited {
                    let is_starting = era_status.stage == Stage::Starting;
                    let pause = if is_starting { tuning.start_retry / 4 } else { pause };
                    member.ask_at = member.ask_at.min(now + pause);
                }
                if self.round != Round::Canvass && (is_replaying || member.missing(era) != before) {
                    self.moved_at = now;
                }
            }
            Answer::Report(report) if report.era == era && member.report() != Some(report) => {
                match &mut self.round {
                    // This opener is an image of its own memory, and has marked the era before.
                    Round::Promise(_) if report.lineage.last() >= era => return,
                    Round::Promise(has_news) => *has_news = true,
                    Round::Mark(_) | Round::Accept(_) => {}
                    // A start that comes after the era has opened must rejoin it.
                    Round::Go(_) if without!(ReportBeforeGo) => {}
                    Round::Canvass | Round::Go(_) => return,
                }
                (member.testimony, member.inquiry) =
                    (Some(Arc::new(Testimony::of((**report).clone()))), None);
                (member.ask_at, self.moved_at) = (now, now);
                if self.need.unless_served.take().is_some() {
                    self.members.iter_mut().for_each(|member| member.ask_at = now);
                }
            }
            Answer::Evidence { attempt, era: of, evidence } if *of == era => {
                member.arrives_until = Duration::ZERO;
                let testimony =
                    member.testimony.as_mut().filter(|it| it.report.attempt == *attempt);
                if let Round::Promise(has_news) = &mut self.round
                    && testimony.is_some_and(|it| Arc::make_mut(it).add(evidence.clone()))
                {
                    (*has_news, member.inquiry, self.moved_at) = (true, None, now);
                }
            }
            _ => {}
        }
    }

    /// On a slow link, evidence may take longer than any patience.
    pub fn note_arrival(&mut self, from: Address, tuning: &Tuning, now: Duration) {
        let Ok(place) = self.zones.binary_search(&from.zone) else { return };
        let member = &mut self.members[SEATS * place + usize::from(from.seat)];
        if member.inquiry.is_some() && matches!(self.round, Round::Promise(_)) {
            (member.arrives_until, self.moved_at) = (now + tuning.patience, now);
        }
    }

    pub fn advance(&mut self, need: Need, by: &Audit, tuning: &Tuning, now: Duration) -> Outcome {
        if self.auditing != Auditing::No {
            self.moved_at = now;
            return Outcome::Going;
        }
        if self.is_canvassing() && self.proposal.is_none() && self.marked >= self.accepted {
            self.span_linked();
        }
        let (era, is_late) = (self.era, now >= self.moved_at + tuning.patience * self.back_off);
        let is_marked = |zone: &[Member]| {
            let marked = |it: &Member| {
                it.report().filter(|_| it.missing(era) == Some(0)).map(|it| it.standing)
            };
            pairs(standings(zone, marked)).next().is_some()
        };
        let is_canvassed =
            self.is_canvassing() && now >= self.moved_at && self.silent(tuning, now).is_empty();
        let is_asking = self.members.iter().any(|member| member.inquiry.is_some());
        let zones = || self.members.chunks(SEATS);
        match &mut self.round {
            Round::Canvass if is_canvassed => {
                self.highest.counter += HEADROOM;
                invariant!(self.highest > era, "no era is asked for twice");
                (self.era, self.hearsay) = (self.highest, Vec::new());
                if self.proposal.is_none() {
                    self.need = need;
                }
                self.enter(Round::Promise(false), now);
            }
            Round::Canvass if self.proposal.as_ref().is_some_and(|it| now >= it.until) => {
                self.setback = Some(Setback::Moved);
                return Outcome::Done;
            }
            Round::Canvass if now >= self.moved_at + tuning.patience * TURN => {
                (self.moved_at, self.hearsay) = (now, Vec::new());
                return Outcome::Stuck;
            }
            Round::Canvass => {}
            Round::Promise(has_news @ true) if zones().all(has_reported) && !is_asking => {
                *has_news = false;
                if !self.end(by, now) {
                    self.auditing = Auditing::Due;
                }
            }
            Round::Accept(ending)
                if zones().all(is_marked) || (without!(AllAccepted) && zones().any(is_marked)) =>
            {
                return Outcome::Ended(ending.clone());
            }
            Round::Mark(openings)
                if zones().all(is_marked) || (without!(AllMarked) && zones().any(is_marked)) =>
            {
                let openings = core::mem::take(openings);
                self.enter(Round::Go(openings), now);
            }
            Round::Go(_) => {
                let is_awaited = |it: &Member| it.testimony.is_some() && !it.is_open(era);
                if is_late || !self.members.iter().any(is_awaited) {
                    return Outcome::Done;
                }
            }
            _ if is_late || (self.highest > era && !zones().all(has_reported)) => {
                self.back_off = MAX_BACK_OFF.min(self.back_off << u32::from(is_late));
                self.canvass_again(now, now);
            }
            _ => {}
        }
        Outcome::Going
    }

    /// Goes on with any ending that may have been decided, or else with its own. Returns whether it does.
    fn end(&mut self, by: &Audit, now: Duration) -> bool {
        let zones = self.members.chunks(SEATS);
        let zones = Vec::from_iter(zones.map(|it| it.iter().filter_map(Member::report).collect()));
        self.setback = self.proposal.as_ref().and_then(|it| it.check(&zones, by).err());
        let proposal = self.proposal.take().filter(|_| self.setback.is_none());
        let lineages = zones.iter().flatten().map(|report| &report.lineage);
        self.marked = lineages.clone().map(|it| it.last()).fold(self.marked, Epoch::max);
        let pending = pending(lineages, self.marked).map(|(era, it)| (era, it.clone()));
        let Some((accepted, ending)) = pending.or(proposal.map(|it| (self.era, it.ending))) else {
            self.span_linked();
            return false;
        };
        self.accepted = accepted;
        match self.span_all() {
            true => self.canvass_again(now, now),
            false => self.enter(Round::Accept(ending), now),
        }
        true
    }

    fn enter(&mut self, round: Round, now: Duration) {
        (self.round, self.moved_at) = (round, now);
        self.members.iter_mut().for_each(|member| member.ask_at = now);
    }

    fn canvass_again(&mut self, now: Duration, until: Duration) {
        self.proposal = None;
        self.members.fill(Member::default());
        self.enter(Round::Canvass, now);
        self.moved_at = until;
    }
}
