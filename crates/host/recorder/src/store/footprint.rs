//! Tells a recorder that restarts whether its store is the very one that it left.
//!
//! The store's digest is kept beside the ports, in a directory that ends with the supervisor. So no
//! backup of a disk has it, and after a power cut there is none. An upgrade replaces the supervisor's process with no
//! reboot, and hands the footprint over.
//!
//! A supervisor that ends in order leaves a copy of it in the store. That tells a reader only that the store
//! is as some boot left it, and no recorder goes by it.

use super::directory::STORE;
use crate::error::{At, Result};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Of a file beside the port.
const EXTENSION: &str = "footprint";
/// Of such a file until the recorder has taken it over. Only then does it say that the store was opened.
const HANDED: &str = "handed";
/// In the store.
const LEFT: &str = "left";

/// The contents of a footprint.
pub type Digests = [u8; 16];

/// For the host of a recorder that it has ended, and that the next supervisor is to start.
pub fn read_footprint(port: &Path) -> Option<Digests> {
    fs::read(beside(port)).ok()?.try_into().ok()
}

/// For that supervisor, once.
pub fn hand_footprint(port: &Path, digests: Digests) -> std::io::Result<()> {
    std::io::Write::write_all(
        &mut net::files::create_private(&port.with_extension(HANDED))?,
        &digests,
    )
}

/// For a recorder that has opened its store. Returns whether it had been handed a footprint.
pub fn take_handed(port: &Path) -> bool {
    fs::rename(port.with_extension(HANDED), beside(port)).is_ok()
}

pub fn beside(port: &Path) -> PathBuf {
    port.with_extension(EXTENSION)
}

/// Whether the recorder with this port has opened its store since its supervisor started.
pub fn was_opened(port: &Path) -> bool {
    beside(port).exists()
}

/// For the host of a recorder that it has ended, and will not start again. If this fails, a reader only
/// knows less.
pub fn note_stop(port: &Path, disk: &Path) {
    if let Ok(digests) = fs::read(beside(port)) {
        leave(&disk.join(STORE), &digests);
    }
}

/// Takes back that note, and keeps the room for the next, since the disk may be full by then.
pub fn note_start(store: &Path) {
    leave(store, &[0; 16]);
}

fn leave(store: &Path, digests: &[u8]) {
    let mut options = File::options();
    let file = options.write(true).create(true).mode(0o600).open(store.join(LEFT));
    let _ = file.and_then(|file| file.write_all_at(digests, 0));
}

/// Whether the store with this digest is as an orderly stop left it.
pub fn was_left(store: &Path, digest: u64) -> bool {
    fs::read(store.join(LEFT)).is_ok_and(|found| names(&found, digest))
}

fn names(digests: &[u8], digest: u64) -> bool {
    digest != 0 && digests.as_chunks().0.contains(&digest.to_le_bytes())
}

pub struct Footprint {
    file: File,
    path: PathBuf,
    /// Whether it follows the store. Otherwise it matches none that has had a commit.
    is_kept: bool,
}

impl Footprint {
    /// It is kept if it was of the store with this digest.
    pub fn open(path: &Path, digest: u64) -> Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(path).at(path)?;
        let mut found = [0; 16];
        file.read_at(&mut found, 0).at(path)?;
        let is_kept = names(&found, digest);
        let footprint = Self { file, path: path.into(), is_kept };
        footprint.write([digest; 2]).map(|()| footprint)
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept
    }

    pub fn keep(&mut self, is_kept: bool, digest: u64) -> Result<()> {
        let is_news = std::mem::replace(&mut self.is_kept, is_kept) != is_kept;
        if is_news { self.write([digest; 2]) } else { Ok(()) }
    }

    /// A kill during `commit` may leave the store with either digest, and nobody has heard of the second.
    pub fn follow(&self, [from, to]: [u64; 2], commit: impl FnOnce() -> Result<()>) -> Result<()> {
        self.write([from, to])?;
        commit()?;
        self.write([to; 2])
    }

    pub fn erase(self) {
        let _ = fs::remove_file(self.path);
    }

    pub fn write(&self, digests: [u64; 2]) -> Result<()> {
        let bytes = digests.map(|it| if self.is_kept { it.to_le_bytes() } else { [0; 8] });
        self.file.write_all_at(bytes.as_flattened(), 0).at(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;

    /// Whether a start on a store with `digest` is trusted, after a boot that has done this.
    fn is_trusted(digest: u64, boot: impl Fn(&mut Footprint, &Path)) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("footprint");
        boot(&mut Footprint::open(&path, 1).unwrap(), &path);
        Footprint::open(&path, digest).unwrap().is_kept()
    }

    fn commit(footprint: &mut Footprint, outcome: Result<()>) {
        footprint.keep(true, 1).unwrap();
        let _ = footprint.follow([1, 2], || outcome);
    }

    #[test]
    fn only_the_store_that_a_current_recorder_has_left_is_trusted() {
        let after = |digest| is_trusted(digest, |it, _| commit(it, Ok(())));
        assert_eq!([0, 1, 2, 3].map(after), [false, false, true, false]);
        let during = |digest| is_trusted(digest, |it, _| commit(it, Err(Error::SetAside)));
        assert_eq!([0, 1, 2, 3].map(during), [false, true, true, false]);
        assert!(!is_trusted(2, |it, _| it.follow([1, 2], || Ok(())).unwrap()));
    }

    #[test]
    fn a_start_on_another_store_ends_the_trust() {
        assert!(!is_trusted(2, |it, path| {
            commit(it, Ok(()));
            Footprint::open(path, 1).unwrap();
        }));
    }
}
