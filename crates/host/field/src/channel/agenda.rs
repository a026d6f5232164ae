//! When a channel looks at each port of its lamps: at a new proof, and otherwise at the port's own deadline.

use super::SIDE;
use crate::opened::Opened;
use cells::chime::Listener;
use std::time::Duration;

/// The longest that a port is left alone. Its pulse, its role and any value that came with no proof wait so long.
const LONGEST_REST: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Agenda {
    /// In rising order.
    ports: Vec<usize>,
    /// For each of those. It is empty until they have all been looked at.
    deadlines: Vec<Duration>,
    /// That of the streams that have no port.
    for_all: Duration,
    /// Only channel A has one. Without it, every port counts as having news.
    pub chime: Option<Listener>,
}

impl Agenda {
    pub fn ports(&self) -> &[usize] {
        &self.ports
    }

    pub fn of(ports: impl IntoIterator<Item = usize>) -> Self {
        Self { ports: ports.into_iter().collect(), ..Self::default() }
    }

    pub fn add(&mut self, port: usize) {
        if let Err(at) = self.ports.binary_search(&port) {
            self.ports.insert(at, port);
            (self.deadlines, self.chime) = Default::default();
        }
    }

    /// Has the next look take in all streams.
    pub fn stir(&mut self) {
        self.for_all = Duration::ZERO;
    }

    /// The ports to look at now, or None for all streams.
    pub fn take(&mut self, host: &Opened, now: Duration) -> Option<Vec<usize>> {
        let Self { ports, deadlines, for_all, chime } = self;
        let is_first = deadlines.len() != ports.len();
        let news = SIDE.value(|| {
            if is_first {
                let paths = Vec::from_iter(ports.iter().map(|&it| &*host.port(it).path));
                *chime = Listener::open(&paths).ok();
            }
            chime.as_mut().map(|it| Vec::from_iter(it.news()))
        });
        let next = now + LONGEST_REST;
        let Some(news) = news.flatten().filter(|_| !is_first && now < *for_all) else {
            (*deadlines, *for_all) = (vec![next; ports.len()], Duration::MAX);
            return None;
        };
        news.into_iter().for_each(|at| deadlines[at] = now);
        let due = ports.iter().zip(deadlines).filter(|it| now >= *it.1);
        Some(Vec::from_iter(due.map(|(&port, deadline)| {
            *deadline = next;
            port
        })))
    }

    /// Has it look at a port again by this `time`, or at all streams.
    #[inline]
    pub fn look_by(&mut self, port: Option<usize>, time: Duration) {
        let own = port.and_then(|it| self.deadlines.get_mut(self.ports.binary_search(&it).ok()?));
        let deadline = own.unwrap_or(&mut self.for_all);
        *deadline = time.min(*deadline);
    }

    pub fn next_look(&self) -> Duration {
        self.deadlines.iter().copied().fold(self.for_all, Duration::min)
    }
}
