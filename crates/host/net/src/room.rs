//! Shares a server's connections so that no kind of caller can crowd out another.
//!
//! A request holds a place of its kind until its reply is sent, and the kinds together have fewer
//! places than there are connections. So some connection is always idle, and when all are taken
//! the one that has been idle the longest is closed for the newcomer.
//!
//! Each bundle also has a few spare places of its own, so no other can keep its short requests out.

use crate::{Badge, lock};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

const MAX_CONNECTIONS: usize = 8_192;

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// A reply with no known end.
    Stream,
    Read,
    Change,
    Peer,
}

/// Of the connections, by [`Kind`].
const EIGHTHS: [usize; 4] = [4, 1, 1, 1];
/// A sixteenth of the connections are spare places, and it takes this many bundles to fill those.
const SPARE_SHARES: usize = 32;

/// How many files this process may open, once it has asked for all that it can have.
pub fn open_files() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // A refusal leaves the limit as it was.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}

pub(crate) struct Room {
    connections: Arc<Semaphore>,
    places: [Arc<Semaphore>; EIGHTHS.len()],
    spares: Arc<Semaphore>,
    /// Each bundle's part of those, and its size.
    shares: Mutex<BTreeMap<Option<Badge>, Arc<Semaphore>>>,
    share: usize,
    idle: Mutex<Idle>,
}

/// The connections with no request under way, oldest first.
#[derive(Default)]
struct Idle {
    next: u64,
    queue: BTreeMap<u64, Arc<Notify>>,
}

/// One connection.
pub(crate) struct Seat {
    room: Arc<Room>,
    evicted: Arc<Notify>,
    /// Its key among the idle.
    turn: Mutex<Option<u64>>,
    _permit: OwnedSemaphorePermit,
}

/// Keeps a connection from being closed.
pub(crate) struct Busy {
    seat: Arc<Seat>,
    place: OwnedSemaphorePermit,
    share: Option<OwnedSemaphorePermit>,
}

impl Room {
    /// Leaves a quarter of the open files to the rest of the process.
    pub fn size() -> usize {
        (open_files() / 4 * 3).min(MAX_CONNECTIONS)
    }

    pub fn new(connections: usize) -> Arc<Self> {
        let places = |count| Arc::new(Semaphore::new(count));
        Arc::new(Self {
            connections: places(connections),
            places: EIGHTHS.map(|eighths| places(connections * eighths / 8)),
            spares: places(connections / 16),
            shares: Mutex::default(),
            share: (connections / 16 / SPARE_SHARES).max(1),
            idle: Mutex::default(),
        })
    }

    pub async fn seat(self: &Arc<Self>) -> Arc<Seat> {
        if self.connections.available_permits() == 0
            && let Some((_, oldest)) = lock(&self.idle).queue.pop_first()
        {
            oldest.notify_one();
        }
        let _permit = self.connections.clone().acquire_owned().await.expect("it is never closed");
        let seat = Seat { room: self.clone(), evicted: Arc::default(), turn: None.into(), _permit };
        seat.set_idle(true);
        Arc::new(seat)
    }

    fn place(&self, kind: Kind) -> Option<OwnedSemaphorePermit> {
        self.places[kind as usize].clone().try_acquire_owned().ok()
    }
}

impl Seat {
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    /// Gives `None` if all places of this kind are taken.
    pub fn begin(self: &Arc<Self>, kind: Kind) -> Option<Busy> {
        Some(self.busy(self.room.place(kind)?, None))
    }

    /// The same in one of a bundle's spare places.
    pub fn begin_spare(self: &Arc<Self>, badge: Option<Badge>) -> Option<Busy> {
        let Room { spares, shares, share, .. } = &*self.room;
        let new = || Arc::new(Semaphore::new(*share));
        let share =
            lock(shares).entry(badge).or_insert_with(new).clone().try_acquire_owned().ok()?;
        Some(self.busy(spares.clone().try_acquire_owned().ok()?, Some(share)))
    }

    fn busy(
        self: &Arc<Self>,
        place: OwnedSemaphorePermit,
        share: Option<OwnedSemaphorePermit>,
    ) -> Busy {
        self.set_idle(false);
        Busy { seat: self.clone(), place, share }
    }

    fn set_idle(&self, is_idle: bool) {
        let (mut idle, mut turn) = (lock(&self.room.idle), lock(&self.turn));
        turn.take().map(|turn| idle.queue.remove(&turn));
        if is_idle {
            idle.next += 1;
            let last = *turn.insert(idle.next);
            idle.queue.insert(last, self.evicted.clone());
        }
    }
}

impl Busy {
    pub fn turn_into(mut self, kind: Kind) -> Option<Self> {
        (self.place, self.share) = (self.seat.room.place(kind)?, None);
        Some(self)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.seat.set_idle(true);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.set_idle(false);
    }
}
