//! Each unit of a device may have a watchdog of its own, which only writes to that unit feed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// No unit's watchdog is taken to trip in a shorter wait for its turn.
const UNFED: Duration = Duration::from_millis(250);

/// The order of repeats. Units take turns, and so do each unit's requests.
#[derive(Clone)]
pub struct Turns(VecDeque<Queue>);

#[derive(Clone, Default)]
struct Queue {
    requests: VecDeque<usize>,
    /// How many have yet to come up in this round.
    left: usize,
}

impl Turns {
    /// Takes each request's unit.
    pub fn new(units: impl Iterator<Item = u8>) -> Self {
        let mut queues = BTreeMap::<_, Queue>::new();
        for (request, unit) in units.enumerate() {
            queues.entry(unit).or_default().requests.push_back(request);
        }
        Self(queues.into_values().collect())
    }

    /// Each request then comes up once, from where the last round stopped.
    pub fn begin_round(&mut self) {
        self.0.iter_mut().for_each(|it| it.left = it.requests.len());
    }

    pub fn next_request(&mut self) -> Option<usize> {
        self.0.rotate_left(self.0.iter().position(|it| it.left > 0)?);
        let queue = &mut self.0[0];
        queue.left -= 1;
        queue.requests.rotate_left(1);
        queue.requests.back().copied()
    }

    /// Ends the turn of the last request's unit.
    pub fn pass(&mut self) {
        self.0.rotate_left(1);
    }
}

/// For each unit, the first and the last of its writes since it was last left for [`UNFED`].
#[derive(Default)]
pub struct Feeds(BTreeMap<u8, [Duration; 2]>);

impl Feeds {
    pub fn note(&mut self, unit: u8, began: Duration, ended: Duration) {
        self.0.insert(unit, [self.fed_since(unit, began), ended]);
    }

    /// Its watchdog may have undone any write that began earlier.
    pub fn fed_since(&self, unit: u8, now: Duration) -> Duration {
        self.0.get(&unit).filter(|[_, last]| now <= *last + UNFED).map_or(now, |[first, _]| *first)
    }
}
