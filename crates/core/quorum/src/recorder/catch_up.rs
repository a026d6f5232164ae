//! Copying entries from peers: in a merge, and for a log that its writer cannot bring up to date.
//!
//! Each peer has at most one request to answer, and its reply is bounded, so a long copy takes
//! bounded memory here and a bounded share of each of the peer's steps.

use super::ledger::Ledger;
use super::replica::{Offer, Replica};
use super::tuning::Tuning;
use crate::chain::Prefix;
use crate::entry::{Break, Entry};
use crate::epoch::{Epoch, Rank};
use crate::message::{Question, Source, Suffix, Want};
use crate::store::Store;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::ControlFlow;
use core::time::Duration;

/// About a second of them.
const MOST_IDLE_REVIEWS: u8 = 25;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct CatchUp {
    logs: Vec<Progress>,
    peers: [Supplier; 2],
    review_at: Duration,
    /// There may be something to ask before the next review.
    urgent: bool,
    /// For so many reviews, each log has been at its goal while the store's archive was incomplete.
    idle_reviews: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    /// What each peer was last seen to hold.
    peers: [Rank; 2],
    need: Need,
    /// Which peers had nothing that it could take. They are not asked again until the next review.
    is_held_up: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Need {
    #[default]
    None,
    /// At the last review the log had this rank, and a peer's was better.
    Behind(Rank),
    /// Fetch for as long as a peer's log is better.
    Any,
    /// Fetch until the log has this rank.
    Reach(Rank),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Supplier {
    /// When the open request was sent, and its logs in rising order.
    asked: Option<(Duration, Vec<usize>)>,
    /// Its last request went unanswered, so the other peer is asked as well.
    silent: bool,
}

impl Supplier {
    fn is_fetching(&self, log: usize) -> bool {
        !self.silent && self.asked.iter().any(|(_, logs)| logs.binary_search(&log).is_ok())
    }
}

impl Progress {
    fn is_better(&self, peer: usize, replica: &Replica) -> bool {
        let theirs = self.peers[peer];
        theirs > replica.meta().rank() && theirs.epoch >= replica.gathered().epoch
    }

    fn review(&mut self, replica: &Replica) {
        let rank = replica.meta().rank();
        self.is_held_up = [false; 2];
        self.need = match self.need {
            Need::Reach(_) => return,
            _ if !(0..2).any(|peer| self.is_better(peer, replica)) => Need::None,
            Need::Any => Need::Any,
            Need::Behind(before) if before == rank => Need::Any,
            _ => Need::Behind(rank),
        };
    }

    fn wants(&self, peer: usize, replica: &Replica) -> bool {
        match self.need {
            Need::None | Need::Behind(_) => false,
            Need::Any => self.is_better(peer, replica),
            Need::Reach(goal) => {
                replica.meta().rank() < goal
                    && self.peers[peer] >= goal
                    && self.is_better(peer, replica)
            }
        }
    }
}

impl CatchUp {
    pub fn new(logs: usize) -> Self {
        Self {
            logs: vec![Progress::default(); logs],
            peers: Default::default(),
            review_at: Duration::ZERO,
            urgent: false,
            idle_reviews: 0,
        }
    }

    pub fn note(&mut self, peer: usize, log: usize, rank: Rank) {
        let progress = &mut self.logs[log];
        self.urgent |= progress.need == Need::Any;
        progress.peers[peer] = rank;
    }

    pub fn require(&mut self, log: usize, goal: Rank) {
        (self.logs[log].need, self.urgent) = (Need::Reach(goal), true);
    }

    /// The peer has nothing that this recorder may take.
    pub fn forget(&mut self, peer: usize) {
        self.logs.iter_mut().for_each(|progress| progress.peers[peer] = Rank::default());
    }

    /// False once a peer has lost the only copy of something that is required, or if the goals seem too low: a
    /// store takes only an archive that its logs have come up to, and the peers' may have moved beyond.
    pub fn can_reach_goals(&self, ledger: &Ledger) -> bool {
        self.idle_reviews < MOST_IDLE_REVIEWS
            && self.logs.iter().zip(ledger.replicas.iter()).all(|(progress, replica)| {
                !matches!(progress.need, Need::Reach(goal) if replica.meta().rank() < goal)
                    || (0..2).any(|peer| progress.wants(peer, replica))
            })
    }

    /// The log's writer no longer has what it needs.
    pub fn left_behind(&mut self, log: usize) {
        (self.logs[log].need, self.urgent) = (Need::Any, true);
    }

    /// The log's writer may be dead, and its last entry may have reached only a peer. A successor starts a commit sooner on a settled log.
    pub fn hurry(&mut self, log: usize) {
        if matches!(self.logs[log].need, Need::None | Need::Behind(_)) {
            self.left_behind(log);
        }
    }

    /// The log's writer is supplying it.
    pub fn supplied(&mut self, log: usize) {
        self.logs[log].need = Need::None;
    }

    /// Takes in a reply, and returns the logs that it speaks of. None if one has forked from the
    /// peer's.
    pub fn take(
        &mut self,
        peer: usize,
        sent: Duration,
        suffixes: &[Suffix],
        ledger: &mut Ledger,
    ) -> Option<Vec<usize>> {
        let supplier = &mut self.peers[peer];
        supplier.asked.take_if(|(asked, _)| *asked == sent);
        (supplier.silent, self.urgent) = (false, true);
        let mut logs = Vec::new();
        for suffix @ Suffix { log, meta, source, entries } in suffixes {
            let Some(progress) = self.logs.get_mut(*log) else { continue };
            if !suffix.is_coherent() && !without!(FetchedDigests) {
                progress.is_held_up[peer] = true;
                continue;
            }
            progress.peers[peer] = meta.rank();
            if !progress.is_better(peer, &ledger.replicas[*log]) {
                continue;
            }
            let offer = Offer { epoch: meta.epoch, covers: meta.length, settled: meta.settled };
            let (replica, entries) = (ledger.touch(*log), entries.iter().map(Entry::borrowed));
            let joined = match *source {
                Source::After(before) => replica.accept(offer, before, entries),
                Source::AfterArchive(before) => {
                    replica.accept_after_archive(offer, before, entries)
                }
                Source::None => Err(Break::Gap),
                Source::Fork => Err(Break::Fork),
            };
            if joined == Err(Break::Fork) {
                return None;
            }
            replica.complete(offer);
            let is_withheld = progress.is_better(peer, replica)
                && suffix.entries.is_empty()
                && !without!(Withheld);
            progress.is_held_up[peer] = *source == Source::None || is_withheld;
            logs.push(*log);
        }
        Some(logs)
    }

    /// `rival` gives that of a [`Want`], by the peer that is asked and the log.
    pub fn questions<S: Store>(
        &mut self,
        rival: impl Fn(usize, usize) -> Option<(Epoch, Prefix)>,
        ledger: &Ledger,
        store: &mut S,
        tuning: &Tuning,
        now: Duration,
    ) -> Result<Vec<(usize, Question)>, S::Error> {
        if now >= self.review_at {
            (self.review_at, self.urgent) = (now + tuning.lag, true);
            let logs = self.logs.iter_mut().zip(ledger.replicas.iter());
            logs.for_each(|(progress, replica)| progress.review(replica));
            let is_at_goal = |(progress, replica): (&Progress, &Replica)| matches!(progress.need, Need::Reach(goal) if replica.meta().rank() >= goal);
            if self.logs.iter().zip(ledger.replicas.iter()).all(is_at_goal)
                && !store.is_complete()?
            {
                self.idle_reviews = self.idle_reviews.saturating_add(1);
            }
            for peer in &mut self.peers {
                let overdue = peer.asked.take_if(|(sent, _)| now >= *sent + tuning.fetch_retry);
                peer.silent |= overdue.is_some();
            }
        }
        let mut questions = Vec::new();
        for peer in 0..if core::mem::take(&mut self.urgent) { 2 } else { 0 } {
            let Some(logs) = self.ask(peer, ledger, now) else { continue };
            let want = |&log: &usize| {
                let replica = &ledger.replicas[log];
                let Rank { epoch, length: gathered } = replica.gathered();
                let (settled, archived) = (replica.meta().settled, store.archived(log)?);
                Ok(Want { log, epoch, gathered, settled, archived, rival: rival(peer, log) })
            };
            let wants = logs.iter().map(want).collect::<Result<_, _>>()?;
            questions.push((peer, Question::Fetch(wants)));
        }
        Ok(questions)
    }

    /// The logs to fetch from a peer now.
    fn ask(&mut self, peer: usize, ledger: &Ledger, now: Duration) -> Option<&[usize]> {
        if self.peers[peer].asked.is_some() {
            return None;
        }
        let may_ask = |peer: usize, log: usize| {
            self.logs[log].wants(peer, &ledger.replicas[log]) && !self.logs[log].is_held_up[peer]
        };
        let wanted = |&log: &usize| may_ask(peer, log) && !self.peers[1 - peer].is_fetching(log);
        let mut logs: Vec<usize> = (0..self.logs.len()).filter(wanted).collect();
        // An idle peer is left every second log that it can supply, so that both send at once.
        if self.peers[1 - peer] == Supplier::default() {
            let mut shared = 0;
            logs.retain(|&log| {
                let either = may_ask(1 - peer, log);
                shared += usize::from(either);
                !either || shared % 2 == 1
            });
            self.urgent |= shared > 1;
        }
        if logs.is_empty() {
            return None;
        }
        Some(&self.peers[peer].asked.insert((now, logs)).1)
    }
}

/// Reads what a peer lacks, until about `budget` bytes or so many entries are spent.
pub(super) fn supply<S: Store>(
    ledger: &Ledger,
    store: &mut S,
    wants: &[Want],
    mut budget: usize,
    mut most: u64,
) -> Result<Vec<Suffix>, S::Error> {
    let mut suffixes = Vec::new();
    for want in wants.iter().take(ledger.replicas.len()) {
        let Some(replica) = ledger.replicas.get(want.log) else { continue };
        let meta = *replica.meta();
        let first = if meta.epoch == want.epoch { want.gathered } else { want.settled };
        let (archive, mut entries) = (store.first(want.log)?, Vec::new());
        let rival =
            want.rival.filter(|&(epoch, it)| epoch == meta.epoch && it.length <= meta.length);
        let has_forked = rival.map_or(Ok(false), |(_, it)| replica.lacks(store, want.log, it))?;
        let source = match first {
            _ if has_forked => Source::Fork,
            _ if meta.epoch < want.epoch || first > meta.rank().length => Source::None,
            _ if first < archive.length && want.archived < archive.length => Source::None,
            length => match replica.stored_digest(store, want.log, length)? {
                Some(digest) => Source::After(Prefix { length, digest }),
                None => Source::AfterArchive(archive),
            },
        };
        if let Source::After(before) | Source::AfterArchive(before) = source
            && before.length < meta.length
        {
            // No piece may leave the asker with a log whose replay begins in the archive.
            let least = if before == archive { archive.length } else { 0 };
            store.read(want.log, before.length..meta.length, |entry| {
                most = most.saturating_sub(1);
                budget = if most == 0 { 0 } else { budget.saturating_sub(entry.cost()) };
                entries.push(entry.owned());
                let is_full = budget == 0 && entry.replay_from >= least;
                if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
        }
        suffixes.push(Suffix { log: want.log, meta, source, entries });
        if budget == 0 {
            break;
        }
    }
    Ok(suffixes)
}

#[cfg(test)]
impl CatchUp {
    pub fn forget_requests(&mut self) {
        self.peers = Default::default();
    }
}
