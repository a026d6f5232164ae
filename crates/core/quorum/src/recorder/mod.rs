//! One recorder of a zone: its copies of the zone's logs, and the group commit.
//!
//! Nothing leaves a recorder, in a cell, a message or a served length, before it is on disk.

mod caretaker;
mod catch_up;
mod cells;
mod detector;
mod election;
mod ledger;
mod marking;
mod membership;
mod opener;
mod replica;
mod start;
mod turns;
mod write_off;

pub(crate) use caretaker::Pledge;
pub use detector::longest_time_out;

use crate::chain::Prefix;
use crate::claim::Claim;
use crate::epoch::Epoch;
use crate::era::auditor::Audit;
use crate::lineage::Fate;
use crate::message::{Address, Answer, OpenPeer, Question, Reply, Request, Route, Stage};
use crate::standing::Standing;
use crate::store::Store;
use crate::wiring::RecorderWiring;
use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use caretaker::Caretaker;
use catch_up::CatchUp;
use cells::Cells;
use core::time::Duration;
use ledger::{HeardClaims, Ledger};
use marking::Summaries;
use membership::{Membership, Verdict};
use opener::Scope;
use port::Port;
use serde::{Deserialize, Serialize};
use start::Start;
use write_off::Heard;

/// A recorder whose steps are this far apart may have been put back with its memory (rule 11).
pub const ABSENCE: Duration = Duration::from_secs(1);

/// Speeds and sizes. No value makes a recorder unsafe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tuning {
    /// How long a starting recorder waits for a reply before it asks again.
    pub start_retry: Duration,
    /// The same for entries.
    pub fetch_retry: Duration,
    /// How long a log may stand still behind a peer's before it is fetched.
    pub lag: Duration,
    /// A reply ends with the entry that brings it to this size.
    pub reply_bytes: usize,
    /// How often a recorder that needs nothing asks the others which era they are in.
    pub poll: Duration,
    /// How long an opener waits for progress, and the others for an opener.
    pub patience: Duration,
    /// The longest time between two beats of a writer that is on time, on a direct route.
    pub beat_gap: Duration,
    /// How long a recorder may be silent before the other two write it off.
    pub write_off: Duration,
    /// How long a start that could do with one peer waits for the other.
    pub third_peer: Duration,
    /// How long a writer's start may keep a recorder from counting the log.
    pub orphan: Duration,
}

impl Tuning {
    /// For the periods of the controllers and the media.
    pub fn for_clocks(trigger: Duration, jitter: Duration, refresh: Duration) -> Self {
        Self { beat_gap: trigger + 2 * jitter + refresh, ..Self::default() }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            start_retry: Duration::from_millis(50),
            fetch_retry: Duration::from_millis(500),
            lag: Duration::from_millis(40),
            reply_bytes: 256 << 10,
            poll: Duration::from_millis(200),
            patience: Duration::from_millis(700),
            beat_gap: Duration::from_millis(28),
            write_off: Duration::from_secs(5),
            third_peer: Duration::from_secs(2),
            orphan: Duration::from_secs(3),
        }
    }
}

/// What a recorder is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecorderPhase {
    /// It cannot start until the peers in these seats answer (rule 7).
    Waiting {
        seats: Vec<u8>,
    },
    /// Only the disks in these seats are whole, and it takes two (rule 9).
    Refused {
        whole: Vec<u8>,
    },
    /// It has about this many entries still to copy.
    Merging {
        entries: u64,
    },
    Serving,
    /// Its store failed.
    Stopped,
    /// An era has yet to open, and too few recorders of these zones answer (rule 13).
    Opening {
        silent: Vec<u32>,
    },
    /// These zones have failed the audit (rule 14).
    Outdated {
        zones: Vec<u32>,
    },
    /// In each of these zones a log has two branches, and either may have been committed (rule 16).
    Undecided {
        zones: Vec<u32>,
    },
    /// Another plan has taken over (rule 18).
    Ended,
}

impl RecorderPhase {
    /// A line for a status report. `name` says which zone a number is, and where.
    pub fn describe(&self, name: impl Fn(u32) -> String) -> String {
        let names = |zones: &[u32]| Vec::from_iter(zones.iter().map(|&it| name(it))).join(" and ");
        match self {
            Self::Waiting { seats } => {
                let who = match seats[..] {
                    [seat] => format!("the recorder in seat {seat}"),
                    _ => "both other recorders".into(),
                };
                format!("waiting for {who} of its zone, on an empty disk if need be")
            }
            Self::Refused { whole } => {
                format!("refusing to start: {} of its zone's 3 disks are lost", 3 - whole.len())
            }
            Self::Opening { silent } if silent.is_empty() => "opening a new era".into(),
            Self::Opening { silent } => {
                format!("waiting for the recorders of {}, to open a new era", names(silent))
            }
            Self::Outdated { zones } => format!(
                "refusing to start: the disks of {} are older than what was saved, or are of another history",
                names(zones)
            ),
            Self::Undecided { zones } => format!(
                "refusing to start: the disks of {} hold two versions of the last ticks, and either may have been saved",
                names(zones)
            ),
            Self::Merging { entries } => format!("copying {entries} entries from its peers"),
            Self::Serving => "serving".into(),
            Self::Ended => "making way for the next plan".into(),
            Self::Stopped => "stopped by a disk error".into(),
        }
    }
}

/// Drive it from one thread: [`step`](Self::step) every few milliseconds, and between steps
/// [`answer`](Self::answer) the peers' requests and [`receive`](Self::receive) their replies.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recorder {
    tuning: Tuning,
    ledger: Ledger,
    attempt: Epoch,
    /// None unless its stage is `Starting`.
    start: Option<Start>,
    membership: Membership,
    heard: Heard,
    heard_claims: HeardClaims,
    /// Whether that has all that its cells have held since it was last open.
    has_read_cells: bool,
    audit: Audit,
    /// The time of the last step, and what a calendar said when that clock was at zero. It stands still
    /// through an absence, so that it stays behind any time that a lost future has told others.
    now: Duration,
    unix_ms: u64,
    /// How far that is behind the caller's clock. None before the first step.
    absences: Option<Duration>,
    catch_up: CatchUp,
    caretaker: Caretaker,
    summaries: Summaries,
    /// While it is marked, the length with which each log begins the era.
    bases: Vec<u64>,
    cells: Cells,
    replies: Vec<Reply>,
    stopped: bool,
}

impl Recorder {
    /// Reads the metadata, and the entries that are not settled. `nonce` must differ at every boot of every recorder.
    pub fn new<S: Store>(
        wiring: &RecorderWiring,
        tuning: Tuning,
        nonce: u64,
        store: &mut S,
    ) -> Result<Self, S::Error> {
        let (logs, address) = (wiring.logs.len(), Address { zone: wiring.zone, seat: wiring.seat });
        Ok(Self {
            tuning,
            ledger: Ledger::read(wiring, store)?,
            attempt: Epoch { counter: 0, nonce },
            start: Some(Start::default()),
            membership: Membership::new(
                address,
                Scope { linked: wiring.linked.clone(), count: wiring.zones },
            ),
            heard: Heard::default(),
            heard_claims: HeardClaims::new(logs),
            has_read_cells: false,
            audit: Audit::default(),
            now: Duration::ZERO,
            unix_ms: 0,
            absences: None,
            catch_up: CatchUp::new(logs),
            caretaker: Caretaker::default(),
            summaries: Summaries::new(),
            bases: Vec::new(),
            cells: Cells::new(wiring, tuning.beat_gap),
            replies: Vec::new(),
            stopped: false,
        })
    }

    /// Tells it what the entries mean, and the date at which its clock is zero.
    pub fn auditing(self, audit: Audit, unix_ms: u64) -> Self {
        Self { audit, unix_ms, ..self }
    }

    /// Tells it how much of each log its host knows to have been committed (rule 15).
    pub fn expecting(mut self, committed: &[Claim]) -> Self {
        committed
            .iter()
            .enumerate()
            .for_each(|(log, &it)| self.heard_claims.note(log, it, it.epoch));
        self
    }

    /// Has it serve at once, on a disk that is fresh from [`crate::founding`]. Only a process that
    /// was there when the disk was made can know that it is no copy, put back later.
    pub fn founding(mut self) -> Self {
        self.open();
        self
    }

    /// Tells it that its disk is as an earlier boot left it, which [was current](Self::is_current).
    /// Only memory that has outlasted that boot can know (rule 20).
    pub fn continuing(mut self) -> Self {
        self.membership.is_current = self.ledger.disk.has_served;
        self
    }

    /// Before each step, for statuses to show, so that writers can tell it the ages of their values.
    pub fn set_clock(&mut self, clock: i64) {
        self.ledger.clock = Some(clock);
    }

    pub fn phase(&self) -> RecorderPhase {
        match &self.start {
            _ if self.stopped => RecorderPhase::Stopped,
            _ if self.ending().is_some() => RecorderPhase::Ended,
            Some(start) => start.phase(&self.ledger),
            None if self.membership.is_open() => RecorderPhase::Serving,
            None => self.membership.phase(),
        }
    }

    /// Whether its disk is known not to be an old one.
    pub fn is_current(&self) -> bool {
        self.membership.is_current
    }

    /// The seat of a peer that it has written off (rule 19).
    pub fn written_off(&self) -> Option<u8> {
        self.ledger.disk.written_off
    }

    /// The era in which it serves.
    pub fn era(&self) -> Option<Epoch> {
        (self.membership.is_open() && !self.stopped).then(|| self.ledger.lineage().opened)
    }

    /// How many entries of `log` clients may be shown: they are committed, and in this store.
    /// None unless the recorder is serving. It falls only if the store is set aside.
    #[inline]
    pub fn servable(&self, log: usize) -> Option<u64> {
        self.era().map(|_| self.ledger.replicas[log].meta().settled)
    }

    /// Whether [`servable`](Self::servable) covers all that any recorder served before this one
    /// started. Until then it is a safe length to read to, but no count of what is saved.
    #[inline]
    pub fn vouches(&self, log: usize) -> bool {
        self.era().is_some() && self.ledger.replicas[log].vouches()
    }

    /// Samples, commits at most one batch while it serves, and then shows. Returns the requests to
    /// carry. `now` is on any steady clock. After an error the recorder does nothing more.
    pub fn step<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        now: Duration,
    ) -> Result<Vec<Request>, S::Error> {
        self.unless_stopped(|this| {
            let now = this.keep_time(now);
            this.take_replies(store)?;
            if this.ending().is_some() {
                return this.ledger.commit(store).map(|()| Vec::new());
            }
            let mut to_both = Vec::new();
            if this.membership.takes_entries(now) {
                to_both = this.find_orphans();
                this.cells.elect(port, &mut this.ledger, now);
                if !this.cells.sample_writers(port, store, &mut this.ledger, &mut this.catch_up)? {
                    this.doubt();
                }
            }
            this.has_read_cells = matches!(this.membership.stage, Stage::Starting | Stage::Closed);
            if this.has_read_cells {
                this.cells.sample_claims(port, &mut this.heard_claims);
            }
            this.ledger.commit(store)?;
            if this.membership.takes_entries(now) {
                this.cells.show(port, store, &this.ledger)?;
            }
            if this.membership.is_open()
                && !this.cells.sample_peers(port, &mut this.ledger, &mut this.catch_up)
            {
                this.ask_to_rejoin();
            }
            let mut requests = this.requests(store, &to_both)?;
            let own = this.membership.address;
            for request in requests.extract_if(.., |request| request.to() == own) {
                let reply = this.answer(store, &request)?;
                this.replies.extend(reply);
            }
            Ok(requests)
        })
    }

    /// Answers another recorder, in any phase. None if the request is not one for this recorder.
    pub fn answer<S: Store>(
        &mut self,
        store: &mut S,
        Request { route, question }: &Request,
    ) -> Result<Option<Reply>, S::Error> {
        let (route, peer) = (*route, self.ledger.peer(route.from));
        if route.to != self.membership.address || self.membership.member(route.from).is_none() {
            return Ok(None);
        }
        if let Some(ending) = self.ending() {
            return Ok(Some(Reply { route, answer: Answer::Ended(ending.clone()) }));
        }
        self.unless_stopped(|this| {
            let clock = this.membership.note(route, question, &this.ledger, &this.tuning, this.now);
            peer.into_iter().for_each(|peer| this.heard.note(peer, this.now));
            let standing = this.standing();
            let Self { ledger, .. } = this;
            let answer = match *question {
                Question::Starts
                | Question::Survey { .. }
                | Question::Fetch(_)
                | Question::Pledge { .. }
                    if peer.is_none() =>
                {
                    return Ok(None);
                }
                Question::Starts => Some(Answer::Starts(standing)),
                Question::Survey { start, ref settled } => {
                    ledger.disk.note_start(route.from.seat, start);
                    let standing = Standing { disk: ledger.disk, ..standing };
                    let open = this.membership.is_open().then(|| open_peer(ledger, store, settled));
                    Some(Answer::Survey(standing, ledger.metas(), open.transpose()?))
                }
                Question::Fetch(ref wants) => {
                    let suffixes = catch_up::supply(ledger, store, wants, this.tuning.reply_bytes)?;
                    let era = ledger.lineage().last();
                    let has_opened = ledger.lineage().opened == era;
                    let answer = Answer::Fetch { era, has_opened, suffixes };
                    return Ok(Some(Reply { route, answer }));
                }
                Question::Pledge { log, era, epoch } => this.pledge(log, era, epoch),
                Question::Poll | Question::Canvass { .. } => {
                    return Ok(Some(Reply {
                        route,
                        answer: Answer::EraStatus(this.era_status(clock)),
                    }));
                }
                Question::Promise { era } if this.promise(era) => {
                    Some(Answer::Report(Box::new(this.report(store)?)))
                }
                Question::Examine { attempt, era, ref inquiry }
                    if this.stands_by_report(attempt, era) =>
                {
                    Some(Answer::Evidence { attempt, era, evidence: this.examine(store, inquiry)? })
                }
                Question::Mark { attempt, ref opening } if this.is_meant(attempt) => {
                    this.mark(store, opening).map(|()| None)?
                }
                Question::Go { attempt, era } if this.is_meant(attempt) => {
                    this.go(era);
                    None
                }
                Question::Accept { attempt, era, ref ending }
                    if this.stands_by_report(attempt, era) || without!(AcceptPromised) =>
                {
                    this.ledger.set_fate(Fate::Accepted { era, ending: ending.clone() });
                    None
                }
                Question::Promise { .. }
                | Question::Accept { .. }
                | Question::Examine { .. }
                | Question::Mark { .. }
                | Question::Go { .. } => None,
            };
            this.ledger.commit(store)?;
            let answer = answer.unwrap_or_else(|| Answer::EraStatus(this.era_status(clock)));
            Ok(Some(Reply { route, answer }))
        })
    }

    /// Keeps a reply for the next step.
    pub fn receive(&mut self, reply: Reply) {
        if !self.stopped {
            self.replies.push(reply);
        }
    }

    pub(crate) fn audit(&self) -> &Audit {
        &self.audit
    }

    /// Moves its own clock on, and reads it.
    fn keep_time(&mut self, given: Duration) -> Duration {
        let pause = self.absences.map(|absences| given.saturating_sub(absences + self.now));
        let absences = self.absences.get_or_insert_default();
        if let Some(pause) = pause.filter(|&it| it >= ABSENCE && !without!(Absence)) {
            // The polls from here on have a later time than any before.
            let lost = pause - Duration::from_millis(1);
            (*absences, self.unix_ms) = (*absences + lost, self.unix_ms + lost.as_millis() as u64);
            self.membership.wake(&self.tuning, given - *absences);
        }
        self.now = given.saturating_sub(*absences);
        self.now
    }

    fn unless_stopped<T: Default, E>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        if self.stopped {
            return Ok(T::default());
        }
        work(self).inspect_err(|_| self.stopped = true)
    }

    fn take_replies<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        for Reply { route, answer } in core::mem::take(&mut self.replies) {
            if route.from == self.membership.address
                && self.membership.member(route.to).is_some()
                && self.ending().is_none()
                && (route.attempt == self.attempt || without!(FreshNonce))
            {
                self.take(store, route, answer)?;
            }
        }
        if self.ending().is_some() {
            return Ok(());
        }
        self.count_missing(store)?;
        let Self { ledger, membership, tuning, now, .. } = self;
        let Some(start) = &mut self.start else {
            let unix_ms = self.unix_ms + now.as_millis() as u64;
            let doubts = ledger.disk.doubts;
            let verdict =
                membership.advance(self.attempt, doubts, &self.audit, tuning, *now, unix_ms);
            self.obey(verdict);
            return Ok(());
        };
        let is_complete = ledger.is_complete(store)?;
        let is_current = &mut membership.is_current;
        match start.advance(ledger, is_current, &mut self.catch_up, is_complete) {
            start::Progress::Going => {}
            start::Progress::Again => self.start_again(),
            start::Progress::OtherHistory => self.set_aside(store)?,
            start::Progress::Doubt => self.doubt(),
            start::Progress::Rejoined => self.open(),
            start::Progress::Closed => {
                self.start = None;
                membership.close(tuning, *now);
            }
        }
        Ok(())
    }

    fn take<S: Store>(
        &mut self,
        store: &mut S,
        route: Route,
        answer: Answer,
    ) -> Result<(), S::Error> {
        let peer = self.ledger.peer(route.to);
        peer.into_iter().for_each(|peer| self.heard.note(peer, self.now));
        match (answer, peer) {
            (Answer::Fetch { era, has_opened, suffixes }, Some(peer)) => {
                // Ranks compare only within one history, and a closed recorder's logs stand still.
                let is_copying = self.start.as_ref().is_none_or(Start::is_copying)
                    && self.membership.stage != Stage::Closed;
                let is_ours =
                    is_copying && (era == self.ledger.lineage().last() || without!(FetchEra));
                if is_ours && has_opened {
                    self.ledger.note_opened();
                }
                let suffixes = if is_ours { &suffixes[..] } else { &[] };
                match self.catch_up.take(peer, route.sent, suffixes, &mut self.ledger) {
                    Some(logs) => logs.into_iter().for_each(|log| self.cells.revisit(log)),
                    // The audit has chosen the peer's history.
                    None if matches!(self.membership.stage, Stage::Marking { .. }) => {
                        self.set_aside(store)?
                    }
                    None => self.doubt(),
                }
                if !is_ours {
                    self.catch_up.forget(peer);
                }
            }
            (answer @ (Answer::Starts(_) | Answer::Survey(..)), Some(peer)) => {
                self.start.iter_mut().for_each(|start| start.hear(peer, &answer, &self.ledger));
            }
            (Answer::Pledge(pledge), Some(peer)) => self.adopt(peer, pledge),
            (answer, peer) => {
                let Self { membership, ledger, tuning, now, .. } = self;
                let verdict = membership.hear(route, &answer, ledger, tuning, *now);
                self.obey(verdict);
                if let (Some(peer), Answer::EraStatus(status)) = (peer, &answer) {
                    self.fetch_bases(peer);
                    self.write_off_with(peer, status);
                }
            }
        }
        Ok(())
    }

    fn obey(&mut self, verdict: Verdict) {
        match verdict {
            Verdict::Stay => {}
            Verdict::StartAgain => self.ask_to_rejoin(),
            Verdict::Doubt => {
                self.ledger.disk.doubts = true;
                self.start_again();
            }
            Verdict::End(ending) => self.end(ending),
        }
    }

    /// At a sign of two histories it serves no more, until an audit has replayed the logs (rule 17).
    pub(crate) fn doubt(&mut self) {
        self.ledger.disk.doubts = true;
        match self.start {
            Some(_) => self.start_again(),
            None => self.membership.demand_audit(&self.tuning, self.now),
        }
    }

    fn open(&mut self) {
        (self.start, self.has_read_cells, self.caretaker, self.summaries) = Default::default();
        (self.ledger.disk.has_served, self.ledger.disk.was_put_back) = (true, false);
        self.heard = Heard::since(self.now);
        self.membership.open(self.ledger.lineage().opened);
        self.catch_up = CatchUp::new(self.ledger.replicas.len());
        self.cells.revisit_all();
    }

    /// Whether some answer of one peer would be enough for a start.
    pub(crate) fn may_skip_a_peer(&self) -> bool {
        self.membership.is_current || self.ledger.disk.written_off.is_some()
    }

    fn set_aside<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        self.start_again();
        self.ledger.set_aside(store)
    }

    /// Starts again with no reason yet to doubt its disk. The peers' start numbers may give one.
    fn ask_to_rejoin(&mut self) {
        let is_current = self.membership.is_current;
        self.start_again();
        self.membership.is_current = is_current;
    }

    /// Begins a new start, to which no earlier reply applies.
    fn start_again(&mut self) {
        self.attempt.counter += 1;
        self.start = Some(Start::default());
        self.membership.start();
        self.catch_up = CatchUp::new(self.ledger.replicas.len());
    }

    fn requests<S: Store>(
        &mut self,
        store: &mut S,
        to_both: &[Question],
    ) -> Result<Vec<Request>, S::Error> {
        let may_skip = self.may_skip_a_peer();
        let Self { ledger, tuning, now, .. } = self;
        let mut to_peers = Vec::new();
        if self.membership.stage != Stage::Closed {
            let rival = |peer: usize, log| self.start.as_ref()?.end(1 - peer, log);
            to_peers = self.catch_up.questions(rival, ledger, store, tuning, *now)?;
        }
        to_peers.extend(to_both.iter().flat_map(|it| [0, 1].map(|peer| (peer, it.clone()))));
        if let Some(start) = &mut self.start {
            to_peers.extend(start.questions(ledger, may_skip, tuning, *now));
        }
        let to_peers = to_peers.into_iter().map(|(peer, it)| (ledger.address_of(peer), it));
        let questions = to_peers.chain(self.membership.questions(ledger, tuning, *now));
        let (from, attempt, sent) = (self.membership.address, self.attempt, *now);
        let request =
            |(to, question)| Request { route: Route { from, to, attempt, sent }, question };
        Ok(questions.map(request).collect())
    }
}

/// For a peer that has settled `theirs`.
fn open_peer<S: Store>(
    ledger: &Ledger,
    store: &mut S,
    theirs: &[Prefix],
) -> Result<OpenPeer, S::Error> {
    let logs = (0..ledger.replicas.len()).zip(theirs);
    let lacks = logs
        .map(|(log, &prefix)| ledger.replicas[log].lacks(store, log, prefix))
        .collect::<Result<_, _>>()?;
    let ends = ledger.replicas.iter().map(|it| it.ranked().digest).collect();
    Ok(OpenPeer { lineage: ledger.lineage().clone(), lacks, settled: ledger.settled(), ends })
}

#[cfg(test)]
impl Recorder {
    /// This boot's nonce, and how often it has had to begin its start again.
    pub(crate) fn attempt(&self) -> Epoch {
        self.attempt
    }

    pub(crate) fn surveyed_end(&self, peer: usize, log: usize) -> Option<(Epoch, Prefix)> {
        self.start.as_ref()?.end(peer, log)
    }

    pub(crate) fn forget_heard_claims(&mut self) {
        self.heard_claims = HeardClaims::new(self.ledger.replicas.len());
    }

    /// As if it had just heard that its partner misses that seat too.
    pub(crate) fn write_off(&mut self, seat: u8, partner: &crate::DiskMeta) {
        self.ledger.disk.write_off(seat, partner);
    }

    pub(crate) fn forget_polls(&mut self) {
        self.membership.forget_polls();
        self.replies.clear();
    }

    /// Drops what the next step can sample or ask afresh, so that the model check meets fewer
    /// states.
    pub(crate) fn forget_samples(&mut self, wiring: &RecorderWiring) {
        self.cells = Cells::new(wiring, self.tuning.beat_gap);
        self.cells.revisit_all();
        self.caretaker = Caretaker::default();
        self.ledger.replicas.iter_mut().for_each(replica::Replica::forget_comparison);
        match self.membership.is_open() {
            false => self.catch_up.forget_requests(),
            true => self.catch_up = CatchUp::new(wiring.logs.len()),
        }
    }
}
