//! Fills the slots that are wanted.
//!
//! A new slot is *placed*: its zone is asked where the signal has got to. A *reader*, which is a [`Watch`] on a thread,
//! then follows it. A watch cannot take in further signals. So a new reader takes over the slots of all that are not much
//! larger than itself, which keeps the readers few, and seldom moves a slot.

use super::slot::{Ending, Slot};
use super::{Feed, Model};
use crate::timeline::{Timeline, Track};
use crate::watch::{Event, Options, Watch};
use crate::{Error, Signal};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// All slots together keep about this many ticks, of 64 bytes each.
const SAMPLES: usize = 2_000_000;
/// But each keeps this many.
const LEAST_TICKS: usize = 150;
/// A slot begins so far before the tick that was asked for, since a crowd that resumes is all at about one tick.
const SLACK: u64 = 100;
/// A crowd's slots are gathered for this long.
const GATHER: Duration = Duration::from_millis(10);
/// How soon a change of plan is noticed, or a reader that nobody needs.
const LOOK: Duration = Duration::from_millis(100);
/// Between two trims. It is also how long a reader goes on beside its successor, so that no value is late.
const SECOND: Duration = Duration::from_secs(1);
/// A reader's two threads share their cores with a crowd's writes. Each must get far whenever it has its turn.
const AHEAD: usize = 64;

pub struct Demand {
    most_ticks: usize,
    state: Mutex<State>,
    has_grown: Condvar,
}

#[derive(Default)]
struct State {
    by_name: HashMap<String, Weak<Slot>>,
    /// By zone.
    unplaced: BTreeMap<u32, Vec<Weak<Slot>>>,
    /// The zones that are being asked.
    placing: HashSet<u32>,
    unread: Vec<Weak<Slot>>,
    is_served: bool,
}

/// Dropping it ends its thread.
struct Reader {
    slots: Vec<Weak<Slot>>,
    _alive: Arc<()>,
}

fn open(slots: &[Weak<Slot>]) -> Vec<Arc<Slot>> {
    slots.iter().filter_map(Weak::upgrade).filter(|it| it.ring().ending.is_none()).collect()
}

fn end_all(slots: &[Weak<Slot>], ending: Ending) {
    open(slots).iter().for_each(|it| it.end(ending.clone()));
}

impl Demand {
    pub fn new(most_ticks: usize) -> Self {
        Self { most_ticks, state: Mutex::default(), has_grown: Condvar::new() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the demand")
    }

    /// The directory holds another run.
    pub fn forget_all(&self) {
        self.state().by_name.clear();
    }

    fn depth(&self) -> u64 {
        (SAMPLES / self.state().by_name.len().max(1)).max(LEAST_TICKS).min(self.most_ticks) as u64
    }
}

impl Feed {
    /// The slot of a present signal, for one who wants it from this tick, or else from the latest.
    pub(super) fn slot(&self, signal: Signal, zone: u32, from: Option<u64>) -> Arc<Slot> {
        let mut state = self.0.demand.state();
        let known = state.by_name.get(&signal.column.name).and_then(Weak::upgrade);
        let known = known.filter(|it| it.signal == signal && it.ring().ending.is_none());
        let slot = known.unwrap_or_else(|| {
            let slot = Slot::new(signal);
            state.by_name.insert(slot.signal.column.name.clone(), Arc::downgrade(&slot));
            state.unplaced.entry(zone).or_default().push(Arc::downgrade(&slot));
            self.0.demand.has_grown.notify_one();
            slot
        });
        let wanted = slot.ring().wanted.into_iter().chain(from).min();
        slot.ring().wanted = wanted;
        if !state.is_served {
            let feed = self.clone();
            state.is_served = spawn("feed", &[Arc::downgrade(&slot)], move || feed.serve());
        }
        slot
    }

    /// Until no slot is wanted.
    fn serve(self) {
        let (demand, mut readers, mut trimmed) = (&self.0.demand, Vec::new(), Instant::now());
        loop {
            thread::sleep(GATHER);
            // Without a model, as in the midst of a change, all goes on as it is.
            if let Ok(model) = self.model_blocking() {
                self.place_all(&model);
                let unread = std::mem::take(&mut demand.state().unread);
                regroup(&model, &mut readers, open(&unread));
            }
            if trimmed.elapsed() >= SECOND {
                let depth = demand.depth();
                let all = readers.iter().flat_map(|it| open(&it.slots));
                all.for_each(|it| it.ring().trim(depth));
                demand.state().by_name.retain(|_, it| it.strong_count() > 0);
                trimmed = Instant::now();
            }
            let mut state = demand.state();
            let is_idle = state.by_name.is_empty() && readers.is_empty();
            if is_idle && state.placing.is_empty() && state.unplaced.is_empty() {
                return state.is_served = false;
            }
            let waits = |it: &mut State| {
                it.unread.is_empty() && it.unplaced.keys().all(|zone| it.placing.contains(zone))
            };
            drop(demand.has_grown.wait_timeout_while(state, LOOK, waits));
        }
    }

    /// A zone that is down takes seconds to fail, so each has a thread.
    fn place_all(&self, model: &Arc<Model>) {
        let mut state = self.0.demand.state();
        let State { unplaced, placing, .. } = &mut *state;
        for (zone, slots) in Vec::from_iter(unplaced.extract_if(.., |it, _| !placing.contains(it)))
        {
            let (feed, model, own) = (self.clone(), model.clone(), slots.clone());
            let work = move || {
                let is_placed = place(&model, &own, feed.0.demand.depth());
                thread::sleep(if is_placed { Duration::ZERO } else { LOOK });
                let own = Vec::from_iter(open(&own).iter().map(Arc::downgrade));
                let mut state = feed.0.demand.state();
                state.placing.remove(&zone);
                match is_placed || own.is_empty() {
                    true => state.unread.extend(own),
                    false => state.unplaced.entry(zone).or_default().extend(own),
                }
                feed.0.demand.has_grown.notify_one();
            };
            placing.extend(spawn("place", &slots, work).then_some(zone));
        }
    }
}

/// Without a thread, these slots fail.
fn spawn(name: &str, slots: &[Weak<Slot>], work: impl FnOnce() + Send + 'static) -> bool {
    let spawned = thread::Builder::new().name(name.into()).spawn(work);
    spawned.inspect_err(|error| end_all(slots, Ending::Failed(error.to_string()))).is_ok()
}

/// False if it is to be tried again.
fn place(model: &Model, slots: &[Weak<Slot>], depth: u64) -> bool {
    let slots =
        Vec::from_iter(open(slots).iter().map(|it| (Arc::downgrade(it), it.signal.clone())));
    let (slots, signals): (Vec<_>, Vec<_>) = slots.into_iter().unzip();
    match Timeline::new(&model.cluster).tracks_of(&signals) {
        Ok(tracks) => {
            for (slot, track) in
                slots.iter().zip(tracks).filter_map(|it| Some((it.0.upgrade()?, it.1)))
            {
                let (oldest, latest) = unbroken(&track);
                let least = oldest.max(latest.saturating_sub(depth));
                slot.update(|ring| {
                    let wanted = ring.wanted.map_or(latest, |it| it.saturating_sub(SLACK));
                    ring.place(wanted.clamp(least, latest), latest);
                });
            }
            return true;
        }
        Err(_) if model.cluster.has_changed() => {}
        Err(error @ Error::Unavailable { .. }) => {
            let note = |it: &Arc<Slot>| it.update(|ring| ring.outage = Some(error.to_string()));
            open(&slots).iter().for_each(note);
        }
        Err(error) => end_all(&slots, Ending::Failed(error.to_string())),
    }
    false
}

/// The first and the last of a track's latest ticks that have no gap or stop between them.
fn unbroken(track: &Track) -> (u64, u64) {
    let mut first = track.pieces.last().map_or(0, |it| it.ticks.start);
    for piece in track.pieces.iter().rev().skip(1) {
        if piece.ticks.end != first || piece.stop.is_some() {
            break;
        }
        first = piece.ticks.start;
    }
    (first, track.end().saturating_sub(1).max(first))
}

/// Gives the `new` slots a reader, and ends or replaces each reader whose slots are mostly unwanted.
fn regroup(model: &Arc<Model>, readers: &mut Vec<Reader>, mut new: Vec<Arc<Slot>>) {
    let wanted = |it: &Reader| it.slots.iter().filter(|it| it.strong_count() > 0).count();
    readers.retain(|it| wanted(it) > 0);
    readers.sort_by_cached_key(wanted);
    let can_move =
        |it: &Arc<Slot>| model.find(it.signal.key()).is_some_and(|now| now.0 == it.signal);
    let replaced = Vec::from_iter(readers.extract_if(.., |reader| {
        if wanted(reader) > 2 * new.len() && 2 * wanted(reader) >= reader.slots.len() {
            return false;
        }
        let slots = open(&reader.slots);
        slots.iter().all(can_move) && (new.extend(slots), true).1
    }));
    if new.is_empty() {
        return;
    }
    let signals = Vec::from_iter(new.iter().map(|it| (it.signal.clone(), it.ring().end)));
    let slots = Vec::from_iter(new.iter().map(Arc::downgrade));
    let (model, own, _alive) = (model.clone(), slots.clone(), Arc::new(()));
    let alive = Arc::downgrade(&_alive);
    spawn("reader", &slots, move || match read(&model, &signals, &own, &alive, replaced) {
        Ok(true) => end_all(&own, Ending::RunIsOver),
        Ok(false) => {}
        Err(error) => end_all(&own, Ending::Failed(error.to_string())),
    });
    readers.push(Reader { slots, _alive });
}

/// Returns whether it has read all that there will be.
fn read(
    model: &Model,
    signals: &[(Signal, u64)],
    slots: &[Weak<Slot>],
    alive: &Weak<()>,
    mut replaced: Vec<Reader>,
) -> Result<bool, Error> {
    // Each subscription times its own stalls.
    let options = Options { times: true, stall_after: Duration::MAX, ..Options::default() };
    let (mut watch, numbers) = Watch::of_signals(&model.cluster, signals, &options, &[].into())?;
    watch.ahead = std::env::var("X_AHEAD").map_or(AHEAD, |it| it.parse().unwrap()); // TRIAL
    let slots: rustc_hash::FxHashMap<_, _> = numbers.into_iter().zip(slots).collect();
    let mut first_heard = None;
    while alive.strong_count() > 0 {
        let Some(events) = watch.poll()? else { return Ok(true) };
        for event in &events {
            let Some(slot) = slots[&event.stream()].upgrade() else { continue };
            match *event {
                Event::Stopped { stop, .. } => {
                    let cause = crate::describe_stop(&model.cluster.manifest, stop);
                    slot.end(Ending::Stopped { tick: stop.tick, cause });
                }
                _ => slot.add(event),
            }
        }
        // Until then, only those may have heard that the run is over.
        first_heard = first_heard.or_else(|| (!events.is_empty()).then(Instant::now));
        if first_heard.is_some_and(|at| at.elapsed() >= SECOND) {
            replaced.clear();
        }
    }
    Ok(false)
}
