//! How a host's media wake its drivers, and tell them which ports have a new proof.
//!
//! Two files lie beside the ports. One has a count for each port, and the other is a fifo that no driver reads, so that a
//! write to it wakes them all. Both are only hints: a driver that misses one looks at that port a little later.

use memmap2::{MmapOptions, MmapRaw};
use rustix::event::{Timespec, epoll};
use rustix::fs::{CWD, FileType, Mode, OFlags, mknodat, open};
use rustix::io::{Errno, read, write};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering};

/// No node's name begins so.
const COUNTS: &str = "+chime";
const FIFO: &str = "+chime.fifo";
/// The first says whether any driver has listened.
const SLOTS: usize = 8 << 10;

/// Where a port's count is. Two ports that share one are only looked at more often.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Slot(u16);

impl Slot {
    pub fn of(port: &Path) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_64(port.file_name().unwrap_or_default().as_bytes());
        Self(1 + (hash % (SLOTS as u64 - 1)) as u16)
    }
}

/// For a host: makes both files in its ports' directory, unless they are there.
pub fn create(dir: &Path) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).create(true).truncate(false).mode(0o600);
    options.open(dir.join(COUNTS))?.set_len(SLOTS as u64)?;
    match mknodat(CWD, dir.join(FIFO), FileType::Fifo, Mode::RUSR | Mode::WUSR, 0) {
        Err(Errno::EXIST) => Ok(()),
        outcome => Ok(outcome?),
    }
}

struct Chime {
    counts: MmapRaw,
    /// It is open both ways, so that neither end ever finds the other gone.
    fifo: OwnedFd,
}

impl Chime {
    fn open(port: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(port.with_file_name(COUNTS))?;
        if file.metadata()?.len() != SLOTS as u64 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let fifo = open(port.with_file_name(FIFO), flags, Mode::empty())?;
        Ok(Self { counts: MmapOptions::new().len(SLOTS).map_raw(&file)?, fifo })
    }

    #[inline]
    #[allow(unsafe_code)]
    fn count(&self, Slot(slot): Slot) -> &AtomicU8 {
        // SAFETY: the mapping is readable, writable and `SLOTS` bytes long, and lives as long as `self`. Every access is atomic.
        let all: &[AtomicU8; SLOTS] = unsafe { &*self.counts.as_ptr().cast() };
        &all[usize::from(slot)]
    }
}

/// A medium's end.
pub struct Ringer {
    chime: Chime,
    is_due: bool,
}

impl Ringer {
    /// That of the directory of this `port`.
    pub fn open(port: &Path) -> io::Result<Self> {
        Chime::open(port).map(|chime| Self { chime, is_due: false })
    }

    /// Call it after the proof has been written.
    #[inline]
    pub fn note(&mut self, slot: Slot) {
        self.chime.count(slot).fetch_add(1, Ordering::Release);
        self.is_due = true;
    }

    /// Wakes the drivers, if anything has been noted since the last call.
    #[inline]
    pub fn ring(&mut self) {
        if std::mem::take(&mut self.is_due)
            && self.chime.count(Slot(0)).load(Ordering::Relaxed) != 0
        {
            // Some kernels wake nobody unless the fifo was empty.
            _ = read(&self.chime.fifo, &mut [0; 64]);
            _ = write(&self.chime.fifo, &[0]);
        }
    }
}

/// A driver's end. Its descriptor becomes readable at each ring, and stays so until [`Self::rearm`].
pub struct Listener {
    chime: Chime,
    edges: OwnedFd,
    /// Each port's slot, and the count that it last had.
    seen: Vec<(Slot, u8)>,
}

impl Listener {
    /// For ports in one directory.
    pub fn open(ports: &[&Path]) -> io::Result<Self> {
        let chime = Chime::open(ports.first().ok_or(io::ErrorKind::NotFound)?)?;
        let edges = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(&edges, &chime.fifo, epoll::EventData::new_u64(0), flags)?;
        chime.count(Slot(0)).store(1, Ordering::Relaxed);
        Ok(Self { chime, edges, seen: ports.iter().map(|it| (Slot::of(it), 0)).collect() })
    }

    /// The positions of the ports that have been noted since the last call.
    pub fn news(&mut self) -> impl Iterator<Item = usize> {
        self.seen.iter_mut().enumerate().filter_map(|(position, (slot, seen))| {
            let count = self.chime.count(*slot).load(Ordering::Acquire);
            (std::mem::replace(seen, count) != count).then_some(position)
        })
    }

    /// Call it before [`Self::news`].
    pub fn rearm(&self) {
        _ = epoll::wait(&self.edges, &mut [MaybeUninit::uninit()], Some(&Timespec::default()));
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.edges.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{PollFd, PollFlags, poll};

    fn is_woken(listener: &Listener) -> bool {
        let mut fds = [PollFd::new(listener, PollFlags::IN)];
        let is_ready = poll(&mut fds, Some(&Timespec::default())) == Ok(1);
        listener.rearm();
        is_ready
    }

    #[test]
    fn each_ring_wakes_every_driver_once_and_names_just_the_ports_with_proofs() {
        let dir = tempfile::tempdir().unwrap();
        let [west, east] = ["west", "east"].map(|it| dir.path().join(it));
        (0..2).for_each(|_| create(dir.path()).unwrap());
        let mut ringer = Ringer::open(&west).unwrap();
        let mut listeners = [(); 2].map(|()| Listener::open(&[&west, &east]).unwrap());
        // That is more than a fifo holds.
        for turn in 0..70_000 {
            ringer.note(Slot::of([&west, &east][turn % 2]));
            ringer.ring();
            for listener in &mut listeners {
                assert!(is_woken(listener) && listener.news().eq([turn % 2]));
            }
            ringer.ring();
            assert!(!listeners.iter().any(is_woken));
        }
    }
}
