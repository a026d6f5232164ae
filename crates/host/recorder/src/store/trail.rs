//! Tells a reader of a run on one machine that a store is the last that its disk had, even after a kill.
//!
//! It is a second [`Footprint`], kept in the run's directory but outside the disk. Whoever commits to the
//! store moves it on, a reader too. It is never synced, so it holds only until the machine boots again.

use super::footprint::Footprint;
use std::path::Path;

/// Trouble with its file never fails a store. A reader then only knows less.
pub struct Trail {
    footprint: Option<Footprint>,
    boot: u64,
}

impl Trail {
    /// It is kept if it was of the store with this digest.
    pub fn open(path: Option<&Path>, digest: u64) -> Self {
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id");
        let boot = boot.map_or_else(|_| rand::random(), |it| xxhash_rust::xxh3::xxh3_64(&it));
        let footprint = path.and_then(|path| {
            net::files::create_private_dir(path.parent()?).ok()?;
            Footprint::open(path, digest ^ boot).ok()
        });
        Self { footprint, boot }
    }

    pub fn is_kept(&self) -> bool {
        self.footprint.as_ref().is_some_and(Footprint::is_kept)
    }

    /// For a store that is known not to be old.
    pub fn keep(&mut self, digest: u64) {
        self.footprint.iter_mut().for_each(|it| drop(it.keep(true, digest ^ self.boot)));
    }

    /// From now on the store has one of these digests.
    pub fn lead_to(&mut self, digests: [u64; 2]) {
        let digests = digests.map(|it| it ^ self.boot);
        if let Some(behind) = self.footprint.take_if(|it| it.write(digests).is_err()) {
            behind.erase();
        }
    }
}
