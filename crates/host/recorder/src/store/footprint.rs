//! Tells a recorder that restarts whether its store is the very one that it left.
//!
//! The store's digest is kept beside the ports, in a directory that ends with the supervisor. So no
//! backup of a disk has it, and after a power cut there is none.

use crate::error::{At, Result};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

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
        let file = options.read(true).write(true).create(true).open(path).at(path)?;
        let mut found = [[0; 8]; 2];
        file.read_at(found.as_flattened_mut(), 0).at(path)?;
        let is_kept = digest != 0 && found.contains(&digest.to_le_bytes());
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

    fn write(&self, digests: [u64; 2]) -> Result<()> {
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
