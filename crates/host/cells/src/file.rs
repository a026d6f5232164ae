//! Creating, checking, locking and mapping a port file.

use crate::bank::{Banks, FINGERPRINT};
use crate::cell::WORD_BYTES;
use crate::lock::try_lock;
use memmap2::{MmapOptions, MmapRaw};
use port::Layout;
use std::fs::File;
use std::hash::{Hash, Hasher};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of the fingerprint, so a file in another format is refused.
const FORMAT_VERSION: u64 = 7;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot open the port {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("another process already holds this side of the port {}", .0.display())]
    Taken(PathBuf),
    #[error("the port {} was made for another plan or by another version", .0.display())]
    Foreign(PathBuf),
}

/// A dead process's mappings, and so its locks, can outlast its reaping: the kernel or a reader of
/// `/proc` may still hold its memory.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

/// A writer's claim on a port: the byte of the file that it locks.
#[derive(Clone, Copy)]
pub enum Side {
    Node = 0,
    Medium = 1,
}

/// A mapped port. The mapping keeps the lock alive, so a port costs no file descriptor, and the
/// kernel frees the lock when its process dies.
pub struct Mapping {
    memory: MmapRaw,
    pub banks: Banks,
}

impl Mapping {
    pub fn open(path: &Path, layout: &Layout, side: Option<Side>) -> Result<Self, Error> {
        let failed = |cause| Error::Io { path: path.into(), cause };
        let banks = Banks::of(layout);
        let bytes = banks.words * WORD_BYTES;
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(path).map_err(failed)?;
        match file.metadata().map_err(failed)?.len() {
            // Several may do this at once: setting the same length again changes nothing.
            0 => file.set_len(bytes as u64).map_err(failed)?,
            length if length == bytes as u64 => {}
            _ => return Err(Error::Foreign(path.into())),
        }
        let began = Instant::now();
        while !side.map_or(Ok(true), |side| try_lock(&file, side as u32)).map_err(failed)? {
            if began.elapsed() > LOCK_PATIENCE {
                return Err(Error::Taken(path.into()));
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        let memory = MmapOptions::new().len(bytes).map_raw(&file).map_err(failed)?;
        let mapping = Self { memory, banks };
        let expected = fingerprint(layout);
        match mapping.words()[FINGERPRINT].compare_exchange(0, expected, Relaxed, Relaxed) {
            Err(found) if found != expected => Err(Error::Foreign(path.into())),
            _ => Ok(mapping),
        }
    }

    #[inline]
    #[allow(unsafe_code)]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, readable, writable, `banks.words` words long, and
        // lives as long as `self`. Every bit pattern is a valid `AtomicU64`, and every access is
        // atomic, so other processes may write at any time. If the file is cut short, an access
        // raises SIGBUS, which ends the process like any other crash.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().cast(), self.banks.words) }
    }
}

impl Hash for Mapping {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.memory.as_ptr(), &self.banks).hash(hasher);
    }
}

/// Never zero, which marks a new file.
fn fingerprint(layout: &Layout) -> u64 {
    let cells = layout.outgoing.iter().chain(&layout.incoming);
    let numbers = cells.map(|cell| u64::from(cell.id) << 16 | u64::from(cell.bytes));
    let numbers = numbers.chain([layout.outgoing.len() as u64]);
    numbers.fold(FORMAT_VERSION, |hash, number| xxh3_64_with_seed(&number.to_le_bytes(), hash)) | 1
}
