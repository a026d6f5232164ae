//! The latest ticks of one signal. Subscriptions own a slot, so it goes when the last of them does.

use super::Sample;
use crate::watch::Event;
use crate::{Error, Signal};
use recorder::api::Pedigree;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use tokio::sync::Notify;
use trace::Kind;

pub struct Slot {
    pub signal: Signal,
    ring: Mutex<Ring>,
    readers: Mutex<Vec<Weak<Notify>>>,
}

#[derive(Default)]
pub struct Ring {
    /// The least tick that was asked for before it was placed.
    pub wanted: Option<u64>,
    /// Why it has not been placed yet.
    pub outage: Option<String>,
    /// The last tick that is known to be saved. None until it has been placed.
    pub latest: Option<u64>,
    /// It has all that the signal has of `first..end`.
    first: u64,
    pub end: u64,
    /// Where it ended at the last [`Self::trim`].
    trimmed_at: u64,
    runs: VecDeque<Run>,
    pub ending: Option<Ending>,
}

/// Consecutive ticks of one type and one plan.
struct Run {
    kind: Kind,
    /// Of the ticks up to its end.
    pedigree: Option<Pedigree>,
    /// Each with the total of the pedigree before it.
    samples: VecDeque<(Sample, u32)>,
}

#[derive(Clone)]
pub enum Ending {
    Stopped { tick: u64, cause: String },
    RunIsOver,
    Failed(String),
}

impl Slot {
    pub fn new(signal: Signal) -> Arc<Self> {
        Arc::new(Self { signal, ring: Mutex::default(), readers: Mutex::default() })
    }

    pub fn ring(&self) -> MutexGuard<'_, Ring> {
        self.ring.lock().expect("nothing panics with a ring")
    }

    /// Changes it, unless it has ended, and wakes its readers.
    pub fn update(&self, change: impl FnOnce(&mut Ring)) {
        let mut ring = self.ring();
        if ring.ending.is_none() {
            change(&mut ring);
            // A reader may take this thread's core at once, and needs the ring.
            static HOLD: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_HOLD").is_ok()); // TRIAL
            let _ring = HOLD.then_some(ring); // TRIAL
            self.readers().retain(|it| it.upgrade().map(|it| it.notify_one()).is_some());
        }
    }

    fn readers(&self) -> MutexGuard<'_, Vec<Weak<Notify>>> {
        self.readers.lock().expect("nothing panics with them")
    }

    pub fn wake(&self, reader: &Arc<Notify>) {
        let mut readers = self.readers();
        readers.retain(|it| it.strong_count() > 0);
        readers.push(Arc::downgrade(reader));
    }

    pub fn end(&self, ending: Ending) {
        self.update(|ring| ring.ending = Some(ending));
    }

    /// Two readers may give it the same ticks.
    pub fn add(&self, event: &Event) {
        let Event::Values { ref kind, mut pedigree, .. } = *event else { return };
        self.update(|ring| {
            for sample in event.samples() {
                let before = pedigree;
                pedigree = before.map(|it| it.with(sample.tick, &[sample.bits]));
                if sample.tick >= ring.end && !ring.push(sample, kind, before, pedigree) {
                    let name = self.signal.column.name.clone();
                    let error = Error::Remade { name, tick: sample.tick - 1 };
                    return ring.ending = Some(Ending::Failed(error.to_string()));
                }
            }
        });
    }
}

impl Ring {
    pub fn place(&mut self, first: u64, latest: u64) {
        (self.first, self.end, self.latest, self.outage) = (first, first, Some(latest), None);
    }

    /// False if the sample is of another history than the last.
    fn push(
        &mut self,
        sample: Sample,
        kind: &Kind,
        before: Option<Pedigree>,
        after: Option<Pedigree>,
    ) -> bool {
        let last = self.runs.back().filter(|_| sample.tick == self.end);
        let pedigrees = last.and_then(|it| it.pedigree).zip(before);
        if pedigrees.is_some_and(|(ours, theirs)| ours.contradicts(theirs, sample.tick)) {
            return false;
        }
        if !last.is_some_and(|it| it.pedigree == before && it.kind == *kind) {
            self.runs.push_back(Run { kind: kind.clone(), pedigree: None, samples: [].into() });
        }
        let run = self.runs.back_mut().expect("there is one now");
        run.samples.push_back((sample, before.map_or(0, |it| it.sum.total)));
        (run.pedigree, self.end) = (after, sample.tick + 1);
        self.latest = self.latest.max(Some(sample.tick));
        true
    }

    /// Keeps so many ticks, and all that have come since the last call, so that a burst drops no reader.
    pub fn trim(&mut self, depth: u64) {
        let kept = std::mem::replace(&mut self.trimmed_at, self.end);
        self.first = self.first.max(kept.min(self.end.saturating_sub(depth)));
        self.runs.retain_mut(|Run { samples, .. }| {
            samples.drain(..samples.partition_point(|it| it.0.tick < self.first));
            samples.shrink_to(samples.len() * 2 + 64);
            !samples.is_empty()
        });
    }

    pub fn has_from(&self, tick: u64) -> bool {
        self.latest.is_some() && tick >= self.first
    }

    /// The same, with time to spare before that tick goes.
    pub fn has_well_from(&self, tick: u64) -> bool {
        self.has_from(tick) && tick >= self.first.midpoint(self.end)
    }

    /// Each with its type, and the pedigree of the ticks before it.
    pub fn samples(&self, from: u64) -> impl Iterator<Item = (Sample, &Kind, Option<Pedigree>)> {
        self.runs.iter().flat_map(move |run| {
            let skipped = from.saturating_sub(run.samples[0].0.tick).min(run.samples.len() as u64);
            run.samples.range(skipped as usize..).map(|&(sample, total)| {
                let mut pedigree = run.pedigree;
                pedigree.iter_mut().for_each(|it| it.sum.total = total);
                (sample, &run.kind, pedigree)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::Side;
    use std::ops::Range;
    use volumes::Sum;

    /// The value of each tick is that tick, in a history whose tick 0 has this value.
    fn pedigree(before: u64, zeroth: u64) -> Option<Pedigree> {
        let values = Vec::from_iter([zeroth].into_iter().chain(1..).take(before as usize));
        Some(Pedigree { plan: 1, sum: Sum::at(0) }.with(0, &values))
    }

    fn values(ticks: Range<u64>, zeroth: u64) -> Event {
        let (first, (ages, times_ms, substitutes)) = (ticks.start, Default::default());
        let (values, kind, pedigree) = (ticks.collect(), Kind::INT, pedigree(first, zeroth));
        Event::Values {
            stream: 0,
            first,
            values,
            kind,
            behind: 0,
            ages,
            pedigree,
            times_ms,
            substitutes,
        }
    }

    fn slot() -> Arc<Slot> {
        let column = trace::Column { name: "n".into(), kind: Kind::INT };
        let slot = Slot::new(Signal { side: Side::Streams, column });
        slot.ring().place(2, 2);
        slot
    }

    #[test]
    fn two_readers_give_each_tick_once_with_its_own_pedigree() {
        let slot = slot();
        [2..5, 2..4, 4..8, 5..9].into_iter().for_each(|it| slot.add(&values(it, 0)));
        let found = Vec::from_iter(slot.ring().samples(3).map(|it| (it.0.bits, it.2)));
        assert_eq!(found, Vec::from_iter((3..9).map(|tick| (tick, pedigree(tick, 0)))));
    }

    #[test]
    fn a_reader_of_another_history_ends_the_slot() {
        let slot = slot();
        slot.add(&values(2..5, 0));
        slot.add(&values(4..7, 9));
        let ring = slot.ring();
        assert!(ring.end == 5 && matches!(ring.ending, Some(Ending::Failed(_))));
    }

    #[test]
    fn a_burst_outlasts_one_trim() {
        let slot = slot();
        slot.add(&values(2..100, 0));
        let mut ring = slot.ring();
        ring.trim(10);
        assert!(ring.has_from(2));
        ring.trim(10);
        assert!(ring.has_from(90) && !ring.has_from(89) && ring.samples(0).count() == 10);
    }
}
