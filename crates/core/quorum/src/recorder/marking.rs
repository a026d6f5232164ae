//! A recorder's part in opening an era: it promises, reports, takes the bases, and goes (rule 13).

use super::Recorder;
use super::alarmist::CALM;
use super::catch_up::CatchUp;
use super::opener::PROPOSAL_PATIENCE;
use super::replica::{Offer, Replica};
use crate::address::Address;
use crate::chain::Prefix;
use crate::entry::Entry;
use crate::epoch::{Epoch, Rank};
use crate::era::audit::Opening;
use crate::era::ending::{Proposal, Setback};
use crate::era::reason::Reason;
use crate::era::report::{Evidence, Inquiry, LogReport, Report};
use crate::lineage::{Ending, Fate};
use crate::message::{EraStatus, Stage};
use crate::standing::Standing;
use crate::store::{Store, look_up, read_all};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;

/// By log, its last summary, with the end and the settled length that it was of. A large program takes longer to
/// summarize than an opener waits, and each opener asks again and again.
pub(super) type Summaries = BTreeMap<usize, ((Prefix, u64), Vec<u8>)>;

impl Recorder {
    /// Tries once to end the plan. That fails if it is not serving, if a zone is no longer in the era
    /// that `eras` gives for it, or if a log has the ending's tick.
    pub fn propose(&mut self, ending: Ending, eras: Vec<Epoch>) {
        let until = self.now + self.tuning.patience * PROPOSAL_PATIENCE;
        self.membership.propose(self.attempt, Proposal { ending, eras, until }, self.now);
    }

    /// Whether this boot's proposals may yet lead to an [`ending`](Self::ending).
    pub fn is_proposing(&self) -> bool {
        self.ending().is_none() && self.membership.is_proposing(self.ledger.lineage().last())
    }

    /// Why its last proposal has failed, if it has.
    pub fn setback(&self) -> Setback {
        self.membership.setback
    }

    /// How the plan has ended, once it knows that. It then does nothing but say so.
    pub fn ending(&self) -> Option<&Ending> {
        self.ledger.lineage().ending().filter(|_| !self.stopped)
    }

    pub(super) fn end(&mut self, ending: Ending) {
        self.ledger.set_fate(Fate::Ended(ending));
        self.membership.start();
    }

    /// What it tells its peers of itself.
    pub fn standing(&self) -> Standing {
        self.ledger.standing(self.membership.is_current)
    }

    /// Why the era in which it serves was opened, if it took part in that.
    pub fn reason(&self) -> Option<Reason> {
        self.membership.reason.filter(|_| self.era().is_some())
    }

    pub(super) fn era_status(&self, asker: Address, your_clock: Duration) -> EraStatus {
        let is_served = self.is_served_without(asker);
        EraStatus {
            attempt: self.attempt,
            standing: self.standing(),
            stage: self.membership.stage,
            promised: self.highest(),
            accepted: match self.ledger.lineage().fate {
                Fate::Accepted { era, .. } => Some(era),
                _ => None,
            },
            missed: self.heard.missed(&self.ledger, &self.tuning, self.now),
            is_content: is_served || self.membership.is_led(self.now),
            is_served,
            is_replaying: self.replays.is_busy(),
            first_opener: self.membership.first_opener(self.now),
            your_clock,
        }
    }

    fn highest(&self) -> Epoch {
        self.ledger.promised().max(self.heard_claims.highest)
    }

    /// Returns whether it has promised, and is ready to report.
    pub(super) fn promise(&mut self, era: Epoch, reason: Reason) -> bool {
        let may_promise = match self.membership.stage {
            Stage::Starting => false,
            Stage::Closed => era >= self.highest(),
            Stage::Marking { era: own, .. } | Stage::Open { era: own } => {
                era > own && era >= self.highest()
            }
        };
        if may_promise {
            self.ledger.remember_receipts();
            self.membership.promise(era, reason, &self.tuning, self.now);
            (0..self.ledger.replicas.len()).for_each(|log| self.ledger.touch(log).promise(era));
        }
        may_promise && self.has_read_cells
    }

    /// A report does this too. Calling it earlier, once the logs stand still, takes its time out of an era's rounds.
    pub fn summarize<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        let Some(auditor) = &self.audit.0 else { return Ok(()) };
        for (log, replica) in self.ledger.replicas.iter().enumerate() {
            let of @ (end, settled) = (replica.ranked(), replica.meta().settled);
            if self.summaries.get(&log).is_none_or(|it| it.0 != of) {
                let unsettled = read_all(store, log, settled..end.length)?;
                let summary = auditor.summarize(log, &self.replay(store, log)?, &unsettled);
                self.summaries.insert(log, (of, summary));
            }
        }
        Ok(())
    }

    pub(crate) fn report<S: Store>(&mut self, store: &mut S) -> Result<Report, S::Error> {
        self.summarize(store)?;
        let log = |(log, replica): (usize, &Replica)| LogReport {
            meta: *replica.meta(),
            settled: replica.settled().digest,
            end: replica.ranked().digest,
            receipt: self.ledger.receipts[log],
            claims: self.heard_claims.claims[log].clone(),
            summary: self.summaries.get(&log).map(|it| it.1.clone()).unwrap_or_default(),
        };
        Ok(Report {
            era: self.membership.promised,
            attempt: self.attempt,
            seat: self.membership.address.seat,
            standing: self.standing(),
            is_intact: self.is_intact && !self.ledger.disk.was_put_back && !without!(Intact),
            lineage: self.ledger.lineage().clone(),
            reason: self.membership.known_reason(&self.ledger),
            logs: self.ledger.replicas.iter().enumerate().map(log).collect(),
        })
    }

    fn replay<S: Store>(&self, store: &mut S, log: usize) -> Result<Vec<Entry>, S::Error> {
        let end = self.ledger.replicas[log].meta().rank().length;
        Self::replay_to(store, log, end)
    }

    /// The committed length of a log, or `most` if that is less, and the entries that a restart there would read.
    pub fn committed_replay<S: Store>(
        &self,
        store: &mut S,
        log: usize,
        most: Option<u64>,
    ) -> Result<(u64, Vec<Entry>), S::Error> {
        let end = self.ledger.replicas[log].meta().settled.min(most.unwrap_or(u64::MAX));
        Ok((end, Self::replay_to(store, log, end)?))
    }

    pub(super) fn replay_to<S: Store>(
        store: &mut S,
        log: usize,
        end: u64,
    ) -> Result<Vec<Entry>, S::Error> {
        let first = look_up(store, log, end)?.map_or(end, |(first, _)| first);
        read_all(store, log, first..end)
    }

    /// Whether its logs are still as it has reported them for `era`.
    pub(super) fn stands_by_report(&self, attempt: Epoch, era: Epoch) -> bool {
        let Self { membership, .. } = self;
        attempt == self.attempt && membership.stage == Stage::Closed && membership.promised == era
    }

    /// None while the replay that it is asked for is under way.
    pub(crate) fn examine<S: Store>(
        &mut self,
        store: &mut S,
        inquiry: &Inquiry,
    ) -> Result<Option<Evidence>, S::Error> {
        let (mut evidence, logs) = (Evidence::default(), self.ledger.replicas.len());
        let mut budget = self.tuning.reply_bytes;
        if let Some(task) = &inquiry.replay {
            self.take_task(store, task)?;
            self.work_unless_helped();
            let Some(progress) = self.replays.progress(task, budget) else { return Ok(None) };
            evidence.replays.insert(task.name, progress);
        }
        for &(log, prefix) in inquiry.prefixes.iter().filter(|(log, _)| *log < logs) {
            evidence
                .lacks
                .insert((log, prefix), self.ledger.replicas[log].lacks(store, log, prefix)?);
        }
        for &(log, from) in inquiry.pieces.iter().filter(|(log, _)| *log < logs) {
            if budget > 0 {
                evidence.pieces.insert((log, from), self.piece(store, log, from, &mut budget)?);
            }
        }
        Ok(Some(evidence))
    }

    /// For as long as the reply to an [examination](crate::Request::is_examination) keeps arriving, several times a second.
    pub fn note_arrival(&mut self, from: Address) {
        self.membership.note_arrival(from, &self.tuning, self.now);
    }

    /// Whether a word from an opener is for this start.
    pub(super) fn is_meant(&self, attempt: Epoch) -> bool {
        attempt == self.attempt || without!(EraStart)
    }

    /// Each log that has its base takes the era's epoch at once. The others are fetched.
    pub(super) fn mark<S: Store>(
        &mut self,
        store: &mut S,
        opener: Address,
        Opening { lineage, reason, bases, is_replayed, keeps_write_off, is_covered: covered }: &Opening,
    ) -> Result<(), S::Error> {
        let (logs, id) = (self.ledger.replicas.len(), lineage.last());
        let is_promised =
            id == self.membership.promised || (without!(EraStart) && id >= self.highest());
        let is_answered = *is_replayed || !self.ledger.disk.doubts || without!(DoubtIsAnswered);
        let is_due = self.membership.stage == Stage::Closed && is_promised && bases.len() == logs;
        // Once it has closed again, its logs are beyond the bases.
        let is_new = id > self.ledger.lineage().opened || without!(MarkedOnce);
        // Any other difference shows when a base is fetched.
        let mut settled = self.ledger.settled().into_iter().zip(bases);
        let differs = settled.any(|(own, base)| own.length >= base.log.length && own != base.log);
        let is_covered = covered[self.ledger.seat]
            && ![without!(CoveredDisk), without!(AuditDigest), without!(MarkedOnce)]
                .contains(&true);
        if !(is_due && is_new && is_answered) {
            return Ok(());
        } else if differs && is_covered {
            self.disowned = Some((opener, self.now + CALM)).filter(|_| !without!(DisownedOpener));
            return Ok(());
        }
        self.is_covered = is_covered;
        self.ledger.disk.doubts = false;
        self.ledger.disk.written_off.take_if(|_| !keeps_write_off && !without!(MarkEndsWriteOff));
        if differs {
            return self.set_aside(store);
        }
        self.ledger.set_lineage(lineage.clone());
        self.membership.reason = Some(*reason);
        (self.catch_up, self.bases) = (CatchUp::new(logs), Vec::new());
        for (log, base) in bases.iter().enumerate() {
            let offer = Offer { epoch: id, covers: base.log.length, settled: base.settled };
            let _ = self.ledger.touch(log).accept(offer, base.log, core::iter::empty());
            self.bases.push(base.log.length);
        }
        self.membership.stage = Stage::Marking { era: id, missing: u64::MAX };
        // A peer that the audit has not seen may be silent. It is asked once it answers a poll.
        let peers = (0..2).filter(|&peer| covered[self.ledger.peers[peer]]);
        Vec::from_iter(peers).into_iter().for_each(|peer| self.fetch_bases(peer));
        self.count_missing(store)
    }

    /// Each log that lacks its base, and the rank that it must reach.
    fn lacking(&self) -> Vec<(usize, Rank)> {
        let Stage::Marking { era: epoch, missing: 1.. } = self.membership.stage else {
            return Vec::new();
        };
        let goals = self.bases.iter().map(|&length| Rank { epoch, length }).enumerate();
        goals.filter(|&(log, goal)| self.ledger.replicas[log].meta().rank() < goal).collect()
    }

    /// Asks a peer for the bases that it may have been marked with by now.
    pub(super) fn fetch_bases(&mut self, peer: usize) {
        for (log, goal) in self.lacking() {
            self.catch_up.note(peer, log, goal);
            self.catch_up.require(log, goal);
        }
    }

    /// The count is told to nobody before the next commit.
    pub(super) fn count_missing<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        let Stage::Marking { era, missing: 1.. } = self.membership.stage else { return Ok(()) };
        let lacks = |(log, goal): (usize, Rank)| {
            goal.length.saturating_sub(self.ledger.replicas[log].gathered().length).max(1)
        };
        let missing = self
            .lacking()
            .into_iter()
            .map(lacks)
            .fold(u64::from(!self.ledger.is_complete(store)?), u64::saturating_add);
        self.membership.stage = Stage::Marking { era, missing };
        self.membership.is_current |= missing == 0;
        self.ledger.disk.whole |= missing == 0;
        Ok(())
    }

    /// The bases are committed now, tails and all.
    pub(super) fn go(&mut self, epoch: Epoch) {
        if self.membership.stage != (Stage::Marking { era: epoch, missing: 0 }) {
            return;
        }
        for (log, length) in core::mem::take(&mut self.bases).into_iter().enumerate() {
            let replica = self.ledger.touch(log);
            replica.settle(Rank { epoch, length });
            replica.save();
        }
        self.ledger.note_opened();
        self.open();
    }
}
