//! Answers clients: recent ticks from the mirror, and older ones from volumes.
//!
//! The mirror forgets a tick only once a chain with it is durable, and a read takes that chain's name
//! together with its recent part. The mirror is never held while the disk is read.

use super::ages::Clock;
use super::checked::Doubled;
use super::floor::Floor;
use super::mirror::{Mirror, Reach};
use super::repair::Repair;
use super::sealed::Layout;
use super::sealer::Job;
use super::second_opinion::Jury;
use super::state::State;
use super::stopwatch::Stopwatch;
use super::times::Witnesses;
use super::usage::Usage;
use super::{Identity, Settings};
use crate::api::{
    self, Batch, Column, Disk, Pedigree, Phase, Progress, Read, Seal, Series, Status,
};
use crate::error::{At, Error, Result};
use protocol::age::Code;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use volumes::{Library, Marks, Name, Shelf, Sources, Sum, Volume};

const CACHE_BYTES: usize = 16 << 20;

/// The side of a store that any thread may use.
pub struct Reader {
    pub(super) identity: Identity,
    pub(super) dir: PathBuf,
    pub(super) layout: Layout,
    pub(super) shelf: Shelf,
    pub(crate) library: Library,
    pruned: Mutex<Doubled>,
    pub(super) floor: Floor,
    /// Whether its store is only being read, so that no controller waits for a commit.
    pub(crate) is_offline: AtomicBool,
    pub(super) stopwatch: Stopwatch,
    pub(super) usage: Usage,
    pub(super) repair: Repair,
    pub(super) witnesses: Witnesses,
    pub(super) jury: Jury,
    pub(super) jobs: Sender<Job>,
    /// Each client that waits for every tick holds a copy.
    pub(crate) followers: Arc<()>,
    mirror: Mutex<Mirror>,
    clock: Clock,
}

/// An answer that lacks only what is in volumes.
pub struct Draft {
    batch: Batch,
    times: bool,
    head: Option<Name>,
    /// The ticks that are still to be put at the front of these series.
    old: Vec<(usize, (Column, Range<u64>))>,
}

impl Draft {
    pub fn needs_disk(&self) -> bool {
        !self.old.is_empty()
    }
}

impl Reader {
    pub(super) fn new(
        settings: &Settings,
        dir: PathBuf,
        layout: Layout,
        mirror: Mirror,
        jobs: Sender<Job>,
    ) -> Self {
        let shelf = Shelf::within(&settings.dir);
        let pruned = own_prune(&shelf, settings, &mirror.state).unwrap_or_else(|| {
            // If the file stays, it is passed over again.
            let _ = shelf.forget_prune();
            0
        });
        Self {
            identity: settings.identity,
            dir,
            layout,
            library: Library::new(Sources::new([shelf.clone()]), CACHE_BYTES),
            pruned: Mutex::new(pruned.into()),
            floor: Floor::new(settings.floor, &mirror.sealed),
            shelf,
            is_offline: AtomicBool::default(),
            stopwatch: Stopwatch::default(),
            usage: Usage::default(),
            repair: Repair::new(settings.inherited.clone(), mirror.state.disk.whole),
            witnesses: Witnesses::default(),
            jury: Jury::default(),
            jobs,
            followers: Arc::default(),
            mirror: Mutex::new(mirror),
            clock: Clock::new(),
        }
    }

    pub fn seat(&self) -> u8 {
        self.identity.seat
    }

    pub(crate) fn is_followed(&self) -> bool {
        Arc::strong_count(&self.followers) > 1
    }

    /// The clock by which ages are told.
    pub fn clock(&self) -> Code {
        self.clock.at(node::clock::since_boot())
    }

    /// Each request of another recorder may show that this clock has stood still.
    pub(crate) fn hear_clock(&self, request: &quorum::Request) {
        self.clock.hear(request.from(), request.sent(), node::clock::since_boot());
    }

    /// Does work for which nothing waits. No thread keeps the low priority, since a busy machine would be slow to end it,
    /// and the next process waits for this one's lock.
    pub(super) fn at_leisure<T: Send>(&self, work: impl FnOnce() -> T + Send) -> Result<T> {
        match self.is_offline.load(Relaxed) || !node::idle::has_time() {
            true => Ok(work()),
            false => node::idle::run(work).map_err(Error::Thread),
        }
    }

    /// Finds out how much room its volumes take. It looks at every file.
    pub fn measure(&self) {
        self.usage.measure(&self.shelf);
    }

    /// The tick below which it gives no outputs.
    pub fn pruned(&self) -> u64 {
        self.prune_mark().get().unwrap_or(0)
    }

    pub(super) fn prune_mark(&self) -> MutexGuard<'_, Doubled> {
        net::lock(&self.pruned)
    }

    /// The same tick once it serves, which shows that it is of its zone's history.
    pub fn sure_pruned(&self) -> Doubled {
        if self.is_serving() { *self.prune_mark() } else { 0.into() }
    }

    pub(super) fn is_serving(&self) -> bool {
        self.serving().is_ok()
    }

    /// Takes on that of a peer, from which it may have copied pruned volumes.
    pub fn hear_prune(&self, before: u64) {
        let mut mark = self.prune_mark();
        if mark.get().is_some_and(|known| known < before) {
            *mark = before.into();
            drop(mark);
            // A disk that is full will hear of it again.
            let _ = self.shelf.note_prune(before, &self.history());
        }
    }

    /// For the mark of a prune: its plan, and the era that it is in.
    pub(super) fn history(&self) -> Vec<u8> {
        let history = (self.identity.run, self.mirror().state.lineage.opened());
        postcard::to_stdvec(&history).expect("a vector has room")
    }

    /// The mirror, up to date.
    pub(super) fn mirror(&self) -> MutexGuard<'_, Mirror> {
        let mut mirror = net::lock(&self.mirror);
        mirror.refresh();
        mirror
    }

    fn serving(&self) -> Result<MutexGuard<'_, Mirror>> {
        let mirror = self.mirror();
        match &mirror.readiness.phase {
            Phase::Starting { why } => Err(Error::Starting(why.clone())),
            Phase::Serving => Ok(mirror),
        }
    }

    /// The first tick that it has of the column in this place, with this floor.
    fn first(&self, mirror: &Mirror, (log, slot): (usize, usize), floor: u64) -> u64 {
        let origin = self.layout.origins[log].extents[slot];
        let pruned = if origin.column.is_input() { 0 } else { self.pruned() };
        origin.next.max(pruned.max(floor).min(mirror.views[log].tally.extents[slot].next))
    }

    /// Takes the recent part of an answer of at most `budget` values. It never touches the disk.
    pub fn draft(&self, request: &Read, budget: usize) -> Result<Draft> {
        if request.spans.len() > api::MAX_SPANS {
            return Err(Error::BadRequest(format!(
                "a request has at most {} spans",
                api::MAX_SPANS
            )));
        }
        let mirror = self.serving()?;
        let share = (budget / request.spans.len().max(1)).max(1) as u64;
        let (clock, head) = (self.clock(), mirror.sealed.head.as_ref().map(|head| head.name));
        let latest = self.clock.reading(node::clock::since_boot());
        let mut draft =
            Draft { batch: Batch::default(), times: request.times, head, old: Vec::new() };
        let mut detailed = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (number, span) in request.spans.iter().enumerate() {
            let Some(&(log, slot)) = self.layout.homes.get(&span.column) else {
                let zone = self.identity.zone;
                return Err(Error::BadRequest(format!("{:?} is not in zone {zone}", span.column)));
            };
            let view = &mirror.views[log];
            let (extent, recent) = (&view.tally.extents[slot], &view.recent[slot]);
            // Whoever wants the oldest that is kept begins at the floor, and so has a step to spare.
            let floor = if span.from < self.floor.served() { self.floor.tick() } else { 0 };
            let first = span.from.max(self.first(&mirror, (log, slot), floor));
            let end = span.to.unwrap_or(u64::MAX).min(extent.next).min(first.saturating_add(share));
            let mut series = Series {
                next: (mirror.readiness.logs[log].vouches && !view.has_gap).then_some(extent.next),
                stop: extent.stop,
                ..Series::empty(span.column, first)
            };
            if first < end {
                let base = extent.next - recent.len() as u64;
                let split = base.clamp(first, end);
                draft.old.extend((first < split).then_some((number, (span.column, first..split))));
                let places = split.saturating_sub(base) as usize..end.saturating_sub(base) as usize;
                series.values.extend(recent.range(places));
                series.since_ms = view.ages.of(slot, first..end, extent.next, &latest);
                if !series.since_ms.is_empty() {
                    draft.batch.clock = clock;
                }
                if request.times && split < end {
                    let (numbers, spans) = detailed.entry(log).or_default();
                    numbers.push(number);
                    spans.push((span.column, split..end));
                }
            }
            draft.batch.series.push(series);
        }
        for (log, (numbers, spans)) in detailed {
            for (number, details) in numbers.into_iter().zip(mirror.details(log, &spans)) {
                let series = &mut draft.batch.series[number];
                (series.times_ms, series.substitutes) = details;
            }
        }
        Ok(draft)
    }

    /// Reads the rest of an answer. A volume that it finds damaged is mended soon after.
    pub fn finish(&self, Draft { mut batch, times, head, old }: Draft) -> Result<Batch> {
        let Some(head) = head.filter(|_| !old.is_empty()) else { return Ok(batch) };
        let (numbers, spans): (Vec<_>, Vec<_>) = old.into_iter().unzip();
        let runs = self.noting_damage(self.library.read(head, &spans, times))?;
        for (number, run) in numbers.into_iter().zip(runs) {
            let series = &mut batch.series[number];
            series.values.splice(..0, run.values);
            series.times_ms.splice(..0, run.times_ms);
            series.substitutes.splice(..0, run.substitutes);
        }
        Ok(batch)
    }

    fn noting_damage<T>(&self, read: Result<T, volumes::Error>) -> Result<T> {
        if let Err(volumes::Error::Lost(name)) = read {
            self.repair.note_damage(name);
        }
        Ok(read?)
    }

    /// Gives a pedigree to each of its own answers that has an output's values. It may touch the disk.
    pub fn trace<'a>(&self, all: impl Iterator<Item = &'a mut Series>) -> Result<()> {
        let (plan, mirror) = (self.identity.run, self.serving()?);
        let (sealed, mut old) = (mirror.sealed.clone(), Vec::new());
        let sums = sealed.head.as_ref().map(|head| head.sums()).unwrap_or_default();
        for series in all.filter(|it| !it.column.is_input() && !it.values.is_empty()) {
            let (log, slot) = self.layout.homes[&series.column];
            let (from, view) = (sealed.tallies[log].extents[slot].next, &mirror.views[log]);
            let (next, recent) = (view.tally.extents[slot].next, &view.recent[slot]);
            if series.first < from {
                old.push(series);
            } else if series.first > next {
                return Err(copying());
            } else {
                let place = |tick: u64| recent.len() - (next - tick) as usize;
                let sum = sums.get(&series.column).map_or(Sum::at(from), |it| it.1);
                let sum = sum.with(from, recent.range(place(from)..place(series.first)));
                series.pedigree = Some(Pedigree { plan, sum });
            }
        }
        drop(mirror);
        for series in old {
            let head = sealed.head.as_ref().ok_or_else(copying)?.name;
            let sum = self.library.sum_before(head, series.column, series.first);
            series.pedigree = Some(Pedigree { plan, sum: self.noting_damage(sum)? });
        }
        Ok(())
    }

    /// A volume with all that is settled and in no other. It is not stored.
    pub fn rest(&self) -> Result<Volume> {
        drop(self.serving()?);
        self.with_true_times(|| self.unsealed())?.ok_or_else(copying)?.bind(Marks::default())
    }

    /// Stores such a volume, and returns the chain's head.
    pub fn seal(&self, seal: Seal) -> Result<Name> {
        self.await_head(|asker| Job::Seal(seal, asker))
    }

    /// The same for a peer with a gap, even if the third recorder is not there to judge the volume.
    pub fn seal_for_gap(&self) -> Result<Name> {
        self.await_head(Job::SealForGap)
    }

    fn await_head(&self, job: impl FnOnce(Sender<Option<Name>>) -> Job) -> Result<Name> {
        let (asker, head) = mpsc::channel();
        let _ = self.jobs.send(job(asker));
        let refusal = || Error::Starting("waiting for its peers before it seals a volume".into());
        head.recv().ok().flatten().ok_or_else(refusal)
    }
}

/// The tick below which a shelf has no outputs. None if its mark has been put back from another history.
pub(super) fn own_prune(shelf: &Shelf, settings: &Settings, state: &State) -> Option<u64> {
    let is_own = |history: Vec<u8>| {
        postcard::from_bytes(&history).is_ok_and(|(plan, era): (u64, quorum::Epoch)| {
            plan == settings.identity.run && state.lineage.knows(era)
        })
    };
    shelf.pruned_history().is_none_or(is_own).then(|| shelf.pruned())
}

fn copying() -> Error {
    Error::Starting("copying volumes from its peers".into())
}

impl api::History for Reader {
    type Error = Error;

    fn status(&self) -> Result<Status> {
        let mirror = self.mirror();
        let mut columns = Vec::new();
        for (log, (view, reach)) in mirror.views.iter().zip(&mirror.readiness.logs).enumerate() {
            let &Reach { vouches, .. } = reach;
            let vouches = vouches && !view.has_gap;
            let stored = mirror.stored(log);
            columns.extend(view.tally.extents.iter().enumerate().map(|(slot, it)| Progress {
                column: it.column,
                first: self.first(&mirror, (log, slot), self.floor.served()),
                next: vouches.then_some(it.next),
                stored: stored.as_ref().map(|it| it.extents[slot].next),
                last_ms: it.last_ms.filter(|_| vouches),
                stop: it.stop,
            }));
        }
        let (phase, era) = (mirror.readiness.phase.clone(), mirror.readiness.era);
        let why = mirror.readiness.why.clone();
        let head = mirror.sealed.head.as_ref().map(|head| head.name);
        let base = mirror.sealed.base();
        let epochs = mirror.state.logs.iter().map(|log| log.meta.epoch).collect();
        drop(mirror);
        let disk = Disk {
            commit_ms: self.stopwatch.read().as_millis() as u32,
            longest_commit_ms: self.stopwatch.longest().as_millis() as u32,
            lacks: self.repair.trouble(),
            ..self.usage.disk(&self.dir).at(&self.dir)?
        };
        let Identity { zone, seat, .. } = self.identity;
        Ok(Status {
            zone,
            seat,
            phase,
            era,
            why,
            head,
            base,
            pruned: self.pruned(),
            columns,
            epochs,
            disk,
        })
    }

    fn read(&self, request: &Read) -> Result<Batch> {
        let draft = || self.draft(request, api::MAX_VALUES);
        let draft = if request.times { self.with_true_times(draft)? } else { draft() };
        let mut batch = self.finish(draft?)?;
        if request.pedigrees {
            self.trace(batch.series.iter_mut())?;
        }
        Ok(batch)
    }
}
