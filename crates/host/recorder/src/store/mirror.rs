//! The readers' copy of the state, with the recent committed values laid out by column.
//!
//! The committing thread only sends to a queue, and whoever needs the mirror brings it up to date.
//! So no reader holds anything that a commit needs. Only settled entries are counted (rule 6).

use super::ages::Ages;
use super::sealed::Sealed;
use super::state::{Log, State};
use super::tally::{Tally, value_of};
use super::times::Jumps;
use crate::api::{Column, Phase};
use port::cache::{warm, warm_at};
use protocol::entry::{Record, decode};
use quorum::Epoch;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

pub enum Update {
    /// A durable journal record.
    Record(Vec<u8>),
    Readiness(Readiness),
}

/// What the replication rules let this recorder say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readiness {
    pub phase: Phase,
    pub era: Option<Epoch>,
    /// As in a [status](crate::api::Status::why).
    pub why: Option<String>,
    pub logs: Vec<Reach>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// At least this many entries are settled. The journal hears of a mark only with the log's next
    /// change, which never comes while its controller is stalled or done.
    pub settled: u64,
    /// Whether the settled entries include all that has ever been served.
    pub vouches: bool,
}

impl Readiness {
    /// Of a store whose journal knows of every committed entry, as after a zone's recovery.
    pub fn recovered(logs: usize) -> Self {
        Self {
            phase: Phase::Serving,
            era: None,
            why: None,
            logs: vec![Reach { settled: 0, vouches: true }; logs],
        }
    }
}

pub struct Mirror {
    updates: Receiver<Update>,
    pub state: State,
    pub readiness: Readiness,
    pub views: Vec<View>,
    pub sealed: Arc<Sealed>,
    /// How often a peer's answer has changed its times, or has come too late to be used.
    pub revisions: u64,
    seat: u8,
}

pub struct View {
    /// How many entries have been counted.
    pub counted: u64,
    /// The next entry is unsound, so the log's columns go no further.
    pub stuck: bool,
    /// The log has skipped entries, so its columns wait for a chain that has them.
    pub has_gap: bool,
    pub tally: Tally,
    /// By slot, the bits of the latest ticks: at least all that are in no volume.
    pub recent: Vec<VecDeque<u64>>,
    pub ages: Ages,
    pub jumps: Jumps,
}

impl View {
    /// With nothing beyond the chain.
    fn at(sealed: &Sealed, log: usize, seat: u8) -> Self {
        let (counted, tally) = (sealed.cuts[log].length, sealed.tallies[log].clone());
        let slots = tally.extents.len();
        let (ages, recent) = (Ages::new(seat, slots), vec![VecDeque::new(); slots]);
        let jumps = Jumps::after(tally.extents.iter().filter_map(|it| it.last_ms).max());
        Self { counted, stuck: false, has_gap: false, tally, recent, ages, jumps }
    }

    /// Asks the cache for where each column's next value goes.
    fn warm(&self) {
        warm(&self.tally.extents);
        for recent in &self.recent {
            let (front, back) = recent.as_slices();
            let last = if back.is_empty() { front } else { back };
            warm_at(last, last.len());
        }
    }
}

impl Mirror {
    /// `state` is as the journal leaves it.
    pub fn new(sealed: Arc<Sealed>, state: State, seat: u8, updates: Receiver<Update>) -> Self {
        let views = Vec::from_iter((0..state.logs.len()).map(|log| View::at(&sealed, log, seat)));
        let phase = Phase::Starting { why: "opening its store".into() };
        let readiness =
            Readiness { phase, era: None, why: None, logs: vec![Reach::default(); views.len()] };
        Self { updates, state, readiness, views, sealed, revisions: 0, seat }
    }

    pub fn refresh(&mut self) {
        let mut updates = self.updates.try_iter().peekable();
        if updates.peek().is_some() {
            self.state.logs.iter().for_each(Log::warm_end);
        }
        for update in updates {
            match update {
                Update::Record(record) => self.state.apply(&record).expect("the store applied it"),
                Update::Readiness(readiness) => self.readiness = readiness,
            }
        }
        for (number, (view, log)) in self.views.iter_mut().zip(&self.state.logs).enumerate() {
            let has_gap = !self.sealed.leads_into(number, log);
            if has_gap != view.has_gap {
                *view = View { has_gap, ..View::at(&self.sealed, number, self.seat) };
            }
            let settled =
                log.meta.settled.max(self.readiness.logs[number].settled).max(view.counted);
            let end = if view.stuck || view.has_gap { view.counted } else { settled };
            if view.counted < end {
                view.warm();
            }
            for stored in log.entries(view.counted..end) {
                view.ages.begin_entry();
                let keep = |record, slot: Option<usize>| {
                    view.ages.note(record, slot);
                    if let Some((slot, (.., bits))) = slot.zip(value_of(record)) {
                        view.recent[slot].push_back(bits);
                        view.jumps.note(view.counted, stored.time_ms);
                    }
                };
                if let Err(unsound) = view.tally.add(stored, keep) {
                    super::say(format!(
                        "log {number} is served no further than entry {}: {unsound}",
                        view.counted
                    ));
                    view.stuck = true;
                    break;
                }
                view.counted += 1;
            }
        }
    }

    /// Counts a log's entries again, whose times have changed.
    pub fn recount(&mut self, log: usize) {
        let earlier =
            std::mem::replace(&mut self.views[log], View::at(&self.sealed, log, self.seat));
        self.views[log].jumps.inherit(earlier.jumps);
        self.refresh();
    }

    /// For each of some recent spans of one log: when its values were stored, and which ticks are
    /// substitutes. Few ask, so it is looked up in the entries, in one pass for all.
    pub fn details(&self, log: usize, spans: &[(Column, Range<u64>)]) -> Vec<(Vec<u64>, Vec<u64>)> {
        let (log, view) = (&self.state.logs[log], &self.views[log]);
        let blank = |(_, it): &(_, Range<u64>)| (vec![0; (it.end - it.start) as usize], Vec::new());
        let (mut all, mut open) = (Vec::from_iter(spans.iter().map(blank)), spans.len());
        let mut places = FxHashMap::<_, Vec<_>>::default();
        spans.iter().zip(0..).for_each(|(span, at)| places.entry(span.0).or_default().push(at));
        for stored in log.entries(log.first.length..view.counted + u64::from(view.stuck)).rev() {
            for record in decode(stored.entry.payload).map_while(Result::ok) {
                let Some((column, tick, _)) = value_of(record) else { continue };
                let places = places.get(&column).into_iter().flatten();
                for &at in places.filter(|&&at: &&usize| spans[at].1.contains(&tick)) {
                    let ((times_ms, substitutes), first) = (&mut all[at], spans[at].1.start);
                    if let Record::Input { is_substitute: true, .. } = record {
                        substitutes.push(tick);
                    }
                    times_ms[(tick - first) as usize] = stored.time_ms;
                    open = open.saturating_sub(usize::from(tick == first));
                }
            }
            if open == 0 {
                break;
            }
        }
        all.iter_mut().for_each(|(_, substitutes)| substitutes.sort_unstable());
        all
    }

    /// A log's tally with its unsettled entries too. None if it may lack some for which it has given a receipt.
    pub fn stored(&self, log: usize) -> Option<Tally> {
        let (log, view) = (&self.state.logs[log], &self.views[log]);
        let mut tally = (!view.has_gap && !log.meta.partial).then(|| view.tally.clone())?;
        let end = if view.stuck { view.counted } else { log.meta.length.max(view.counted) };
        // Nobody serves what follows an unsound entry.
        let _ = log.entries(view.counted..end).try_for_each(|it| tally.add(it, |_, _| {}));
        Some(tally)
    }

    /// How many of a log's entries are known to be settled.
    fn settled(&self, log: usize) -> u64 {
        let Log { meta, first, .. } = self.state.logs[log];
        meta.settled.max(self.readiness.logs[log].settled).max(first.length)
    }

    /// The state without the entries that are in this chain, and that no restart needs.
    pub fn rest(&self, sealed: &Sealed) -> State {
        let rest = |(number, log): (usize, &Log)| {
            let settled = self.settled(number);
            let first = log.needed_from(settled).min(sealed.cuts[number].length);
            let mut rest = log.part(first.max(log.first.length)..log.meta.length);
            rest.meta.settled = settled;
            rest
        };
        let State { record, digest, disk, checksum, ref logs, ref lineage, .. } = self.state;
        let logs = logs.iter().enumerate().map(rest).collect();
        State { record, digest, disk, checksum, logs, lineage: lineage.clone(), ..State::default() }
    }

    /// Goes on from a durable chain, and forgets the entries below `firsts`.
    pub fn follow(&mut self, sealed: Arc<Sealed>, firsts: &[u64]) {
        self.state.logs.iter_mut().zip(firsts).for_each(|(log, &first)| log.trim(first));
        for (log, view) in self.views.iter_mut().enumerate() {
            if view.has_gap || view.counted < sealed.cuts[log].length {
                *view = View::at(&sealed, log, self.seat);
            }
            view.jumps.follow(sealed.cuts[log].length);
            let extents = view.tally.extents.iter().zip(&sealed.tallies[log].extents);
            for (recent, (now, sealed)) in view.recent.iter_mut().zip(extents) {
                let most = recent.len();
                recent.drain(..most.saturating_sub((now.next - sealed.next) as usize));
                recent.shrink_to(2 * most);
            }
        }
        self.sealed = sealed;
        self.refresh();
    }
}
