//! Checks that the files which a store has open are still the ones that its next start would find.
//!
//! An open file can be written and synced long after it was deleted or replaced, and no call fails.

use crate::error::{At, Error, Result};
use std::fs;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub struct Custody {
    files: Vec<(PathBuf, Stamp)>,
    checked: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The device and the inode.
    file: (u64, u64),
    /// The size and the time of the last write. A backup, a link or a change of mode alters neither.
    contents: (u64, i64, i64),
}

impl Stamp {
    pub fn of(path: &Path) -> Result<Option<Self>> {
        let found = match fs::metadata(path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
            found => found.at(path)?,
        };
        Ok(Some(found.into()))
    }
}

impl From<fs::Metadata> for Stamp {
    fn from(found: fs::Metadata) -> Self {
        let contents = (found.size(), found.mtime(), found.mtime_nsec());
        Self { file: (found.dev(), found.ino()), contents }
    }
}

impl Custody {
    /// Call it before the files in `dir` are opened.
    pub fn take(dir: &Path) -> Result<Self> {
        let mut files = Vec::new();
        for entry in fs::read_dir(dir).at(dir)? {
            let path = entry.at(dir)?.path();
            files.extend(Stamp::of(&path)?.map(|stamp| (path, stamp)));
        }
        Ok(Self { files, checked: Instant::now() })
    }

    /// Keeps only the files that the store has come to use. Opening may have written them.
    pub fn keep(&mut self, used: &[PathBuf]) -> Result<()> {
        self.files.retain(|(path, _)| used.contains(path));
        match used.iter().find(|&used| self.files.iter().all(|(path, _)| path != used)) {
            Some(newcomer) => Err(Error::Changed(newcomer.clone())),
            None => self.check(|_| true),
        }
    }

    /// `is_ours` picks the files that the store itself may have written since the last check.
    pub fn check(&mut self, is_ours: impl Fn(&Path) -> bool) -> Result<()> {
        for (path, stamp) in &mut self.files {
            let now = Stamp::of(path)?;
            let kept = now.filter(|now| now == stamp || (now.file == stamp.file && is_ours(path)));
            *stamp = kept.ok_or_else(|| Error::Changed(path.clone()))?;
        }
        self.checked = Instant::now();
        Ok(())
    }

    /// Comes just before the store writes this open file, which would hide that anything else has.
    pub fn check_open(&self, path: &Path, found: Stamp) -> Result<()> {
        let is_kept = self.files.iter().any(|(_, stamp)| *stamp == found);
        is_kept.then_some(()).ok_or_else(|| Error::Changed(path.into()))
    }

    pub fn unchecked_for(&self) -> Duration {
        self.checked.elapsed()
    }
}
