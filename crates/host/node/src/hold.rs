//! How a supervisor tells its controllers to end at a tick: a file beside their ports, and a signal.
//!
//! The file is in memory. A controller reads it when it starts, after each signal, and when the lease that it
//! last read has run out. So a hold ends even if the supervisor is paused.

use crate::clock::now_ns;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, ErrorKind::NotFound, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A controller that has no handler yet ignores this signal, and looks at its first trigger anyway.
pub const LOOK: Signal = Signal::WINCH;
const NAME: &str = "hold";

/// The first tick that is not to be fired. It rises steadily from `from` to `to`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub from: u64,
    pub to: u64,
    pub ms_per_tick: u64,
}

impl Limit {
    pub fn at(tick: u64) -> Self {
        Self { from: tick, to: tick, ms_per_tick: 0 }
    }

    /// Whether it stops the controllers, and does not only slow them.
    pub fn has_end(self) -> bool {
        self.to < u64::MAX
    }

    pub fn after(&self, time: Duration) -> u64 {
        let ticks = (time.as_millis() as u64).checked_div(self.ms_per_tick).unwrap_or(0);
        self.from.saturating_add(ticks).min(self.to)
    }
}

/// Its times are this machine's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    pub limit: Limit,
    since_ns: u64,
    until_ns: u64,
}

impl Lease {
    /// The limit rises from `since` on. Both times are those of [`now_ns`].
    pub fn new(limit: Limit, since: Duration, until: Duration) -> Self {
        Self { limit, since_ns: since.as_nanos() as u64, until_ns: until.as_nanos() as u64 }
    }

    /// None once it has run out.
    pub fn tick(&self) -> Option<u64> {
        let now_ns = now_ns();
        let time = Duration::from_nanos(now_ns.saturating_sub(self.since_ns));
        (now_ns < self.until_ns).then(|| self.limit.after(time))
    }
}

/// In place, since a supervisor takes a file that is replaced for one that was deleted.
pub fn write(ports: &Path, lease: Option<Lease>) -> io::Result<()> {
    let Lease { limit: Limit { from, to, ms_per_tick }, since_ns, until_ns } =
        lease.unwrap_or_default();
    let words = [from, to, ms_per_tick, since_ns, until_ns];
    let bytes = [words, words.map(|it| !it)].map(|half| half.map(u64::to_le_bytes));
    let file =
        fs::OpenOptions::new().create(true).truncate(false).write(true).open(ports.join(NAME))?;
    std::os::unix::fs::FileExt::write_all_at(&file, bytes.as_flattened().as_flattened(), 0)
}

pub struct Hold {
    path: PathBuf,
    /// Twice, since one damaged bit must not hold a controller for ever.
    lease: [Option<Lease>; 2],
}

impl Hold {
    pub fn beside(port: &Path) -> Self {
        Self { path: port.with_file_name(NAME), lease: [None; 2] }
    }

    /// Whether its tick may change with no signal.
    #[inline]
    pub fn is_on(&self) -> bool {
        self.lease != [None; 2]
    }

    /// What cannot be read whole holds the controller where it is, until the next call.
    pub fn tick(&mut self, is_signalled: bool) -> Option<u64> {
        let [lease, copy] = self.lease;
        if let Some(tick) =
            lease.filter(|_| !is_signalled && lease == copy).and_then(|it| it.tick())
        {
            return Some(tick);
        }
        let Some(lease) = self.read() else {
            self.lease = [Some(Lease::default()); 2];
            return Some(0);
        };
        let tick = lease.tick();
        self.lease = [tick.map(|_| lease); 2];
        tick
    }

    /// None if it is being written.
    pub fn read(&self) -> Option<Lease> {
        let mut bytes = [[[0; 8]; 5]; 2];
        let all = bytes.as_flattened_mut().as_flattened_mut();
        if let Err(error) = File::open(&self.path).and_then(|mut file| file.read_exact(all)) {
            return (error.kind() == NotFound).then(Lease::default);
        }
        let [words, check] = bytes.map(|half| half.map(u64::from_le_bytes));
        let [from, to, ms_per_tick, since_ns, until_ns] = words;
        let lease = Lease { limit: Limit { from, to, ms_per_tick }, since_ns, until_ns };
        (words == check.map(|it| !it)).then_some(lease)
    }
}
