//! One recorder of a zone: its copies of the zone's logs, and the group commit.
//!
//! Nothing leaves a recorder, in a cell, a message or a served length, before it is on disk.

mod agenda;
mod alarmist;
mod answers;
mod caretaker;
mod catch_up;
mod cells;
mod detector;
mod election;
mod guarded;
mod hosts;
mod jobs;
mod ledger;
mod log_cells;
mod marking;
mod membership;
mod opener;
mod phase;
#[cfg(test)]
mod probes;
mod replays;
mod replica;
mod replies;
mod start;
mod tuning;
mod turns;
mod write_off;

pub use detector::longest_time_out;
pub use jobs::{Done, Job};
pub use phase::RecorderPhase;
pub use tuning::Tuning;

use crate::claim::Claim;
use crate::epoch::{Epoch, Instance};
use crate::era::auditor::Audit;
use crate::era::reason::Sign;
use crate::message::{Address, Question, Reply, Request, Route, Stage};
use crate::standing::Machine;
use crate::store::Store;
use crate::wiring::RecorderWiring;
use alarmist::LaterStarts;
use alloc::vec::Vec;
use caretaker::Caretaker;
use catch_up::CatchUp;
use cells::Cells;
use core::time::Duration;
use ledger::{HeardClaims, Ledger};
use marking::Summaries;
use membership::Membership;
use opener::Scope;
use port::Port;
use replays::Replays;
use start::Start;
use write_off::Heard;

/// A recorder whose steps are this far apart may have been put back with its memory (rule 11).
pub const ABSENCE: Duration = Duration::from_secs(1);

/// A host for each instance.
fn alone(log: usize, instance: Instance) -> u32 {
    2 * log as u32 + instance as u32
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
    replays: Replays,
    /// Whether its caller does its [jobs](jobs).
    has_helper: bool,
    /// While it is marked, the length with which each log begins the era.
    bases: Vec<u64>,
    /// While it is marked, whether the audit has found that those have all that it has settled.
    is_covered: bool,
    /// An opener whose bases have contradicted its own audit, and until when it goes unanswered (rule 28).
    disowned: Option<(Address, Duration)>,
    cells: Cells,
    /// Whether somebody waits for each entry to be settled.
    is_awaited: bool,
    replies: Vec<Reply>,
    /// Whether its disk has all for which it has ever given a receipt. Unlike being current, that outlasts a start.
    is_intact: bool,
    stopped: bool,
    is_faulty: bool,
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
            replays: Replays::default(),
            has_helper: false,
            bases: Vec::new(),
            is_covered: false,
            disowned: None,
            cells: Cells::new(wiring, tuning.beat_gap, alone),
            is_awaited: false,
            replies: Vec::new(),
            is_intact: false,
            stopped: false,
            is_faulty: false,
        })
    }

    /// Tells it what the entries mean, and the date at which its clock is zero.
    pub fn auditing(self, audit: Audit, unix_ms: u64) -> Self {
        Self { audit, unix_ms, ..self }
    }

    /// Tells it, before its first step, which instances of its logs share a host. Otherwise none do.
    pub fn among(self, wiring: &RecorderWiring, host_of: impl Fn(usize, Instance) -> u32) -> Self {
        Self { cells: Cells::new(wiring, self.tuning.beat_gap, host_of), ..self }
    }

    /// Tells it which machine it runs on (rule 23).
    pub fn on(mut self, machine: Machine) -> Self {
        self.ledger.machine = Some(machine);
        self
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
        self.cells.hosts.expect_a_change(detector::MOST_LEARNT);
        self
    }

    /// Tells it that its disk is as an earlier boot left it, which [was current](Self::is_current).
    /// Only memory that has outlasted that boot can know (rule 20).
    pub fn continuing(mut self) -> Self {
        self.membership.is_current = self.ledger.disk.has_served;
        self.intact()
    }

    /// The same, but only for an audit to weigh a fork by (rule 16). Its start still asks both peers.
    pub fn intact(self) -> Self {
        Self { is_intact: true, ..self }
    }

    /// While a client or a change waits for entries to be settled, every step echoes. Otherwise recorders mostly learn of
    /// a commit from its writer's next trigger, which spares many datagrams.
    pub fn set_awaited(&mut self, is_awaited: bool) {
        self.is_awaited = is_awaited;
    }

    /// While its own host is strained too, it is slow to elect an instance on a strained host.
    pub fn mark_strained(&mut self, is_strained: bool) {
        self.cells.hosts.is_strained = is_strained;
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
        let settled = self.ledger.replicas[log].meta().settled;
        self.era().filter(|_| !self.is_faulty()).map(|_| settled)
    }

    /// The logs for which the last step may have changed that, or [`vouches`](Self::vouches), if it has served throughout.
    pub fn changed_logs(&self) -> impl Iterator<Item = usize> {
        self.cells.changed.ones()
    }

    /// Whether [`servable`](Self::servable) covers all that any recorder served before this one
    /// started. Until then it is a safe length to read to, but no count of what is saved.
    #[inline]
    pub fn vouches(&self, log: usize) -> bool {
        self.servable(log).is_some() && self.ledger.replicas[log].vouches()
    }

    /// Samples, commits at most one batch while it serves, and then shows. Returns the requests to
    /// carry. `now` is on any steady clock. After an error the recorder does nothing more.
    pub fn step<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        now: Duration,
    ) -> Result<Vec<Request>, S::Error> {
        self.step_with_clock(port, store, now, |_| None)
    }

    /// The same with a `clock` for statuses to show, by which writers tell ages. It is read after the
    /// writers' cells, so it is later than all that a status answers.
    pub fn step_with_clock<S: Store>(
        &mut self,
        port: &mut impl Port,
        store: &mut S,
        now: Duration,
        clock: impl FnOnce(&S) -> Option<i64>,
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
                this.cells.elect(port, &mut this.ledger, &mut this.catch_up, now);
                if let Some(log) =
                    this.cells.sample_writers(port, store, &mut this.ledger, &mut this.catch_up)?
                {
                    this.doubt_at(Sign::Writer(log));
                }
            } else {
                this.cells.skip_writers();
            }
            this.ledger.clock = clock(store);
            this.has_read_cells = matches!(this.membership.stage, Stage::Starting | Stage::Closed);
            if this.has_read_cells {
                this.cells.sample_claims(port, &mut this.heard_claims);
            }
            this.commit_guarded(store)?;
            if this.is_faulty() {
                return Ok(Vec::new());
            }
            if this.membership.takes_entries(now) {
                let period = if this.is_awaited { Duration::ZERO } else { this.tuning.echo };
                this.cells.show(port, store, &this.ledger, (now, period))?;
            }
            let note = |peer| {
                if !without!(SignsOfLife) {
                    this.heard.note_receipt(peer, now)
                }
            };
            if this.membership.is_open() {
                let Self { cells, ledger, catch_up, membership, .. } = this;
                let later_starts = cells.sample_peers(port, ledger, catch_up, note);
                let is_heeded = |peer: usize| match later_starts[peer] {
                    Some(LaterStarts::OfBoth) => {
                        membership.alarmist.heeds(ledger.address_of(peer), now)
                    }
                    known => known.is_some(),
                };
                if (0..2).any(is_heeded) {
                    this.ask_to_rejoin();
                }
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

    /// Does something that takes long and does not concern the recorder, such as a sleep. If a bit of what it
    /// tells others flips meanwhile, it [is faulty](Self::is_faulty) (rule 27).
    pub fn guard<T>(&mut self, wait: impl FnOnce() -> T) -> T {
        let before = self.checksum();
        let outcome = wait();
        self.expect_checksum(before);
        outcome
    }

    /// Whether its memory has changed by itself. It then does nothing more.
    pub fn is_faulty(&self) -> bool {
        self.is_faulty || self.ledger.is_damaged() || self.heard_claims.claims.is_damaged()
    }

    /// Of all but the state of single logs, which is checked when it is next used.
    pub(crate) fn checksum(&mut self) -> u64 {
        self.heard_claims.claims.seal();
        let ledger = self.ledger.seal();
        crate::checksum(&(ledger, &self.membership, self.heard_claims.highest, &self.bases))
    }

    pub(crate) fn expect_checksum(&mut self, expected: u64) {
        self.is_faulty |= self.checksum() != expected;
        self.stopped |= self.is_faulty;
    }

    /// The wait for the disk is most of a step.
    fn commit_guarded<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        self.ledger.take_batch().map_or(Ok(()), |batch| self.guard(|| store.commit(&batch)))
    }

    pub(crate) fn audit(&self) -> &Audit {
        &self.audit
    }

    /// Moves its own clock on, and reads it.
    fn keep_time(&mut self, given: Duration) -> Duration {
        if self.absences.is_none() {
            self.heard.set_first_time(given);
        }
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
        let outcome = work(self).inspect_err(|_| self.stopped = true)?;
        self.stopped |= self.is_faulty();
        Ok(if self.is_faulty() { T::default() } else { outcome })
    }

    /// At a sign of two histories it serves no more, until an audit has replayed the logs (rule 17).
    fn doubt_at(&mut self, sign: Sign) {
        self.ledger.disk.doubts = true;
        match self.start {
            Some(_) => self.start_again(),
            None => self.membership.demand_audit(&self.tuning, self.now),
        }
        self.membership.note_sign(sign);
    }

    fn open(&mut self) {
        (self.start, self.has_read_cells, self.caretaker, self.summaries) = Default::default();
        self.replays = Replays::default();
        self.ledger.note_serving();
        self.heard.listen(self.now);
        self.is_intact = true;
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
        self.is_intact = false;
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
