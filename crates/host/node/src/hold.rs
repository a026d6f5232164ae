//! How a supervisor tells its controllers to end at a tick: a file beside their ports, and a signal.
//!
//! The file is in memory. A controller reads it when it starts, after each signal, and when the lease that it
//! last read has run out. So a hold ends even if the supervisor is paused.

use crate::clock::now_ns;
use protocol::{MAX_GROUPS, Restraint};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, ErrorKind::NotFound, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A controller that has no handler yet ignores this signal, and looks at its first trigger anyway.
pub const LOOK: Signal = Signal::WINCH;
const NAME: &str = "hold";
/// Three for each ramp, and two times.
const WORDS: usize = 3 * MAX_GROUPS + 2;

/// The first tick that is not to be fired. It rises steadily from `from` to `to`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ramp {
    pub from: u64,
    pub to: u64,
    pub ms_per_tick: u64,
}

/// A ramp for each group of regions. A region is of the first group whose end it has not passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    /// For the group that is furthest ahead.
    pub last: Ramp,
    /// For any others, in rising order. Those that are not in use end at 0.
    earlier: [Ramp; MAX_GROUPS - 1],
}

impl From<Ramp> for Limit {
    fn from(last: Ramp) -> Self {
        Self { last, ..Self::default() }
    }
}

impl Limit {
    pub fn at(tick: u64) -> Self {
        Ramp { from: tick, to: tick, ms_per_tick: 0 }.into()
    }

    /// They are in rising order.
    pub fn of_groups(ramps: &[Ramp]) -> Self {
        let (&last, earlier) = ramps.split_last().expect("there is a group");
        let mut limit = Self::from(last);
        limit.earlier[..earlier.len()].copy_from_slice(earlier);
        limit
    }

    /// Where each group ends.
    pub fn ends(self) -> impl Iterator<Item = u64> {
        self.earlier.into_iter().map(|it| it.to).filter(|&it| it > 0).chain([self.last.to])
    }

    /// Whether it stops the controllers, and does not only slow them.
    pub fn has_end(self) -> bool {
        self.last.to < u64::MAX
    }

    pub fn after(&self, time: Duration) -> Restraint {
        let barred = |it: Ramp| (it.after(time), if it.to > 0 { it.to + 1 } else { 0 });
        Restraint { end: self.last.after(time), barred: self.earlier.map(barred) }
    }
}

impl Ramp {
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
    pub fn restraint(&self) -> Option<Restraint> {
        let now_ns = now_ns();
        let time = Duration::from_nanos(now_ns.saturating_sub(self.since_ns));
        (now_ns < self.until_ns).then(|| self.limit.after(time))
    }
}

/// In place, since a supervisor takes a file that is replaced for one that was deleted.
pub fn write(ports: &Path, lease: Option<Lease>) -> io::Result<()> {
    let Lease { limit, since_ns, until_ns } = lease.unwrap_or_default();
    let ramps = [limit.last].into_iter().chain(limit.earlier);
    let mut all = ramps.flat_map(|it| [it.from, it.to, it.ms_per_tick]).chain([since_ns, until_ns]);
    let words: [u64; WORDS] = std::array::from_fn(|_| all.next().expect("they are counted"));
    let bytes = [words, words.map(|it| !it)].map(|half| half.map(u64::to_le_bytes));
    let file =
        fs::OpenOptions::new().create(true).truncate(false).write(true).open(ports.join(NAME))?;
    std::os::unix::fs::FileExt::write_all_at(&file, bytes.as_flattened().as_flattened(), 0)
}

/// Only its writer can tell that. A damaged file holds each controller that reads it, until it is written again.
pub fn is_damaged(ports: &Path) -> bool {
    Hold::beside(&ports.join(NAME)).read().is_none()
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
    pub fn restraint(&mut self, is_signalled: bool) -> Option<Restraint> {
        let [lease, copy] = self.lease;
        if let Some(tick) =
            lease.filter(|_| !is_signalled && lease == copy).and_then(|it| it.restraint())
        {
            return Some(tick);
        }
        let Some(lease) = self.read() else {
            self.lease = [Some(Lease::default()); 2];
            return Some(Restraint::default());
        };
        let tick = lease.restraint();
        self.lease = [tick.map(|_| lease); 2];
        tick
    }

    /// None if it is being written.
    pub fn read(&self) -> Option<Lease> {
        let mut bytes = [[[0; 8]; WORDS]; 2];
        let all = bytes.as_flattened_mut().as_flattened_mut();
        if let Err(error) = File::open(&self.path).and_then(|mut file| file.read_exact(all)) {
            return (error.kind() == NotFound).then(Lease::default);
        }
        let [words, check] = bytes.map(|half| half.map(u64::from_le_bytes));
        let [ramps @ .., since_ns, until_ns] = words;
        let [last, earlier @ ..]: [Ramp; MAX_GROUPS] = std::array::from_fn(|group| {
            let [from, to, ms_per_tick] = ramps.as_chunks().0[group];
            Ramp { from, to, ms_per_tick }
        });
        let lease = Lease { limit: Limit { last, earlier }, since_ns, until_ns };
        (words == check.map(|it| !it)).then_some(lease)
    }
}
