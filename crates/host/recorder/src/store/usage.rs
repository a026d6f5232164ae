//! How much room a store takes, and how fast that grows.

use crate::api::Disk;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use volumes::{Shelf, Volume};

/// Free space is low when it is under this, or would last fewer days than that.
const LOW_BYTES: u64 = 1 << 30;
const LOW_DAYS: u64 = 7;
/// Two volumes may come within a moment, so growth is measured over at least this.
const SAMPLE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Default)]
pub struct Usage(Mutex<Known>);

#[derive(Clone, Copy, Default)]
struct Known {
    shelf_bytes: u64,
    /// The time and the shelf's size at the first volume after any catch-up.
    since: Option<(Instant, u64)>,
    bytes_per_day: Option<u64>,
}

impl Usage {
    fn with<T>(&self, change: impl FnOnce(&mut Known) -> T) -> T {
        change(&mut net::lock(&self.0))
    }

    /// It looks at every file.
    pub fn measure(&self, shelf: &Shelf) {
        let shelf_bytes = bytes_of(shelf.files());
        self.with(|known| *known = Known { shelf_bytes, ..Known::default() });
    }

    pub fn add(&self, volume: &Volume) {
        self.with(|known| known.shelf_bytes += volume.bytes().len() as u64);
    }

    pub fn subtract(&self, bytes: u64) {
        self.with(|known| known.shelf_bytes = known.shelf_bytes.saturating_sub(bytes));
    }

    /// For each step of the chain.
    pub fn note_growth(&self, is_serving: bool) {
        self.with(|Known { shelf_bytes, since, bytes_per_day }| {
            *bytes_per_day = since.filter(|it| it.0.elapsed() >= SAMPLE).map(|(start, bytes)| {
                (shelf_bytes.saturating_sub(bytes) as f64 * DAY.div_duration_f64(start.elapsed()))
                    as u64
            });
            *since = is_serving.then(|| since.unwrap_or((Instant::now(), *shelf_bytes)));
        })
    }

    pub fn disk(&self, store: &Path) -> std::io::Result<Disk> {
        let Known { shelf_bytes, bytes_per_day, .. } = self.with(|known| *known);
        let files = std::fs::read_dir(store)?.flatten().map(|file| file.path());
        let file_system = rustix::fs::statvfs(store)?;
        let free_bytes = file_system.f_bavail.saturating_mul(file_system.f_frsize);
        let low = free_bytes < LOW_BYTES.max(LOW_DAYS * bytes_per_day.unwrap_or(0));
        let used_bytes = shelf_bytes + bytes_of(files);
        Ok(Disk { used_bytes, free_bytes, bytes_per_day, low, ..Disk::default() })
    }
}

fn bytes_of(files: impl Iterator<Item = PathBuf>) -> u64 {
    files.filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum()
}
