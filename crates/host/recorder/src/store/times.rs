//! Puts right the times of entries that this recorder stored long after its peers.
//!
//! A recorder dates an entry when it stores it. If it was down, paused or cut off, its log's times have a
//! *jump*. So have they after a stall, and only the peers can tell which it was. It asks them once for each
//! jump. An entry that was committed without it was stored in time by both, so one answer is enough.

use super::Reader;
use super::mirror::{Mirror, View};
use super::sealer::Job;
use super::tally::value_of;
use crate::error::{Error, Result};
use protocol::entry::decode;
use quorum::Prefix;
use serde::{Deserialize, Serialize};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

/// A shorter time between two entries with values is no jump.
const JUMP_MS: u64 = 200;
/// After this long without an answer, it gives out the times that it has.
const PATIENCE: Duration = Duration::from_secs(4);

/// For the times of a log's entries from `from` to `end`.
#[derive(Serialize, Deserialize)]
pub struct Question {
    log: usize,
    from: u64,
    end: Prefix,
}

/// By question. None unless the peer has all of those entries.
pub type Answers = Vec<Option<Vec<u64>>>;

type Ask = Box<dyn Fn(&[Question]) -> Vec<Answers> + Send + Sync>;

#[derive(Default)]
pub struct Witnesses {
    ask: OnceLock<Ask>,
    /// Whoever asks holds this.
    unanswered: Mutex<Option<Unanswered>>,
}

struct Unanswered {
    /// Each log's last jump. A new one starts the wait again, or a cut would use up the wait for its own catch-up.
    jumps: Vec<Option<u64>>,
    since: Instant,
}

/// Of one log.
#[derive(Clone, Copy)]
pub struct Jumps {
    last_ms: Option<u64>,
    /// The peers have been asked about the entries below this.
    compared: u64,
    /// The first and the last entry since then that follow a jump.
    first: Option<u64>,
    last: Option<u64>,
}

impl Jumps {
    pub fn after(last_ms: Option<u64>) -> Self {
        Self { last_ms, compared: 0, first: None, last: None }
    }

    /// For each entry with a value.
    pub fn note(&mut self, index: u64, time_ms: u64) {
        let is_jump = self.last_ms.replace(time_ms).is_none_or(|last| time_ms >= last + JUMP_MS);
        if is_jump && index >= self.compared {
            self.first.get_or_insert(index);
            self.last = Some(index);
        }
    }

    /// For a count of the same log that begins again.
    pub fn inherit(&mut self, earlier: Self) {
        self.compared = earlier.compared;
    }

    /// The chain has the entries below `cut`, with the times of whoever sealed them.
    pub fn follow(&mut self, cut: u64) {
        self.first = self.first.map(|first| first.max(cut));
    }
}

impl Mirror {
    fn questions(&self) -> Vec<Question> {
        let question = |(log, view): (usize, &View)| {
            let from = view.jumps.first.filter(|&first| first < view.counted)?;
            Some(Question { log, from, end: self.state.logs[log].prefix(view.counted)? })
        };
        self.views.iter().enumerate().filter_map(question).collect()
    }

    fn correct(&mut self, &Question { log, from, end }: &Question, times_ms: &[u64]) {
        let (view, entries) = (&self.views[log], &mut self.state.logs[log]);
        // Otherwise the chain has moved on meanwhile, and the question is asked anew.
        let is_open = view.jumps.first == Some(from);
        self.revisions += u64::from(!is_open);
        if !is_open || times_ms.len() as u64 != end.length - from {
            return;
        }
        let mut pairs = entries.entries(from..end.length).zip(times_ms);
        let was_late = pairs.any(|(own, &theirs)| own.time_ms >= theirs + JUMP_MS / 2);
        drop(pairs);
        if was_late {
            // Entries without values, and those that are in the chain, may have come with the catch-up too.
            let before = entries.entries(self.sealed.cuts[log].length..from).rev().find(|it| {
                decode(it.entry.payload).map_while(|it| it.ok()).any(|it| value_of(it).is_some())
            });
            let sealed = self.sealed.tallies[log].extents.iter().filter_map(|it| it.last_ms);
            let last_values_ms = before.map(|it| it.time_ms).or(sealed.max());
            entries.backdate(from, times_ms, last_values_ms.unwrap_or(0));
        }
        let jumps = &mut self.views[log].jumps;
        let is_later = |last: &u64| *last >= end.length;
        (jumps.compared, jumps.first) =
            (end.length, jumps.last.filter(is_later).map(|_| end.length));
        if was_late {
            self.revisions += 1;
            self.recount(log);
        }
    }
}

impl Reader {
    /// `ask` puts questions to both peers, and gives the answers that come.
    pub fn consult(&self, ask: impl Fn(&[Question]) -> Vec<Answers> + Send + Sync + 'static) {
        let _ = self.witnesses.ask.set(Box::new(ask));
    }

    pub(super) fn do_both_peers_answer(&self) -> bool {
        self.witnesses.ask.get().is_some_and(|ask| ask(&[]).len() == quorum::SEATS - 1)
    }

    pub fn times(&self, questions: &[Question]) -> Answers {
        let mirror = self.mirror();
        let answer = |&Question { log, from, end }: &Question| {
            let log = mirror.state.logs.get(log)?;
            let has_all = (log.first.length..end.length).contains(&from);
            (has_all && log.prefix(end.length) == Some(end))
                .then(|| log.entries(from..end.length).map(|it| it.time_ms).collect())
        };
        questions.iter().map(answer).collect()
    }

    /// Returns whether each question had an answer.
    pub fn compare_times(&self, ask: impl FnOnce(&[Question]) -> Vec<Answers>) -> bool {
        let questions = self.mirror().questions();
        let answers = if questions.is_empty() { Vec::new() } else { ask(&questions) };
        let (mut mirror, mut has_all) = (self.mirror(), true);
        for (at, question) in questions.iter().enumerate() {
            let times = answers.iter().filter_map(|it| it.get(at)?.clone());
            match times.reduce(|a, b| a.into_iter().zip(b).map(|(a, b)| a.min(b)).collect()) {
                Some(earliest) => mirror.correct(question, &earliest),
                None => has_all = false,
            }
        }
        has_all
    }

    /// Gives what `copy` takes from the mirror, once the peers have confirmed the times in it.
    ///
    /// The check follows the copy, since a catch-up adds entries while the peers are being asked.
    pub(super) fn with_true_times<T>(&self, copy: impl Fn() -> T) -> Result<T> {
        loop {
            let revisions = self.mirror().revisions;
            let copied = copy();
            self.check_times()?;
            if self.mirror().revisions == revisions {
                return Ok(copied);
            }
        }
    }

    /// Corrects the times of all that it has counted. It waits for the peers only after a jump.
    pub fn check_times(&self) -> Result<()> {
        let Some(ask) = self.witnesses.ask.get() else { return Ok(()) };
        let mut unanswered = net::lock(&self.witnesses.unanswered);
        let revisions = self.mirror().revisions;
        let has_all = self.compare_times(ask);
        if self.mirror().revisions != revisions {
            // The journal has the late times, and the peers may lose the true ones before a volume has them.
            let _ = self.jobs.send(Job::KeepTimes);
        }
        if has_all {
            *unanswered = None;
            return Ok(());
        }
        let jumps = Vec::from_iter(self.mirror().views.iter().map(|it| it.jumps.last));
        unanswered.take_if(|it| it.jumps != jumps);
        let waiting = unanswered.get_or_insert(Unanswered { jumps, since: Instant::now() });
        if waiting.since.elapsed() < PATIENCE {
            // They may have sealed those entries.
            self.repair.note_lag();
            return Err(Error::Starting("asking its peers when values were stored".into()));
        }
        Ok(())
    }
}
