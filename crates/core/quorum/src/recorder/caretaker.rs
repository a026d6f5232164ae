//! Commits the end of a log whose writer has died in its start (rule 21).
//!
//! That writer's promise keeps back all receipts, so the last entries are never settled. A recorder that has
//! started since cannot tell that nobody was shown them, and so cannot count the log. It then takes a turn as a
//! writer that adds nothing: it gets a peer's promise, and adopts the log that both hold. Its peers fetch that.

use super::Recorder;
use super::replica::Offer;
use crate::epoch::{Epoch, Rank, Vote, quorums};
use crate::message::{Answer, Pledge, Question};
use crate::store::LogMeta;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Caretaker {
    /// The logs that it can neither count nor give a receipt for.
    orphans: BTreeMap<usize, Orphan>,
    review_at: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Orphan {
    promised: Epoch,
    /// Since when that has been the promise. None if it is this recorder's own.
    since: Option<Duration>,
}

impl Recorder {
    /// Promises an epoch of its own for each log that has waited for long enough. Returns what to ask both
    /// peers, after the next commit.
    pub(super) fn find_orphans(&mut self) -> Vec<Question> {
        let (Caretaker { orphans, review_at }, now) = (&mut self.caretaker, self.now);
        let mut questions = Vec::new();
        if now < *review_at {
            return questions;
        }
        *review_at = now + self.tuning.poll;
        let wait = self.tuning.orphan + self.tuning.poll * 2 * self.ledger.seat as u32;
        for log in 0..self.ledger.replicas.len() {
            let replica = &self.ledger.replicas[log];
            let LogMeta { promised, epoch, partial, .. } = *replica.meta();
            if promised == epoch || partial || !replica.is_owing() || without!(Caretaker) {
                orphans.remove(&log);
                continue;
            }
            let new = Orphan { promised, since: Some(now) };
            let orphan = orphans.entry(log).or_insert(new);
            if orphan.promised != promised {
                *orphan = new;
            }
            if orphan.since.is_some_and(|since| now >= since + wait) {
                // The instance that wrote last stays the one that did.
                let nonce = epoch.instance().mark(self.membership.next_nonce(self.attempt));
                *orphan = Orphan { promised: promised.next(nonce), since: None };
                self.ledger.touch(log).promise(orphan.promised);
            }
            if orphan.since.is_none() {
                let era = self.ledger.lineage().opened;
                questions.push(Question::Pledge { log, era, epoch: orphan.promised });
            }
        }
        questions
    }

    pub(super) fn pledge(&mut self, log: usize, era: Epoch, epoch: Epoch) -> Option<Answer> {
        if self.era() != Some(era) || log >= self.ledger.replicas.len() {
            return None;
        }
        let starts = self.ledger.disk.starts;
        let replica = self.ledger.touch(log);
        replica.promise(epoch);
        let (meta, end) = (*replica.meta(), replica.ranked());
        Some(Answer::Pledge(Pledge { log, era, starts, meta, end }))
    }

    /// Rule 4. Until the two logs are alike, one is fetching from the other.
    pub(super) fn adopt(&mut self, peer: usize, Pledge { log, era, starts, meta, end }: Pledge) {
        let Some(&Orphan { promised, since: None }) = self.caretaker.orphans.get(&log) else {
            return;
        };
        let own = &self.ledger.replicas[log];
        let mut votes = [None; crate::SEATS];
        for (seat, starts) in
            [(self.ledger.seat, self.ledger.disk.starts), (self.ledger.peers[peer], starts)]
        {
            votes[seat] = Some(Vote { starts, rank: Rank::default() });
        }
        let have_promised = [meta.promised, own.meta().promised] == [promised; 2]
            && quorums(votes).next().is_some()
            && self.era() == Some(era);
        let are_alike = (meta.rank(), end) == (own.meta().rank(), own.tip());
        if have_promised && (are_alike || without!(CaretakerHasAll)) && !own.meta().partial {
            let (tip, settled) = (own.tip(), own.meta().settled);
            let offer = Offer { epoch: promised, covers: tip.length, settled };
            let _ = self.ledger.touch(log).accept(offer, tip, core::iter::empty());
        }
    }
}
