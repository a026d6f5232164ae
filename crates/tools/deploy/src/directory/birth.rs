//! Tells a file from its copies, which is all that tells a restore from a power cut.
//!
//! A file system notes when each file was made, and no tool copies that. So a file that holds its own
//! time of birth shows whether it is the one that was written. An image of a whole disk keeps the time.

use crate::error::{At, Error};
use serde::{Deserialize, Serialize};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Nanoseconds, or the inode's number on a file system that keeps no such time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth(u64);

impl Birth {
    fn of(file: &Metadata) -> Self {
        let time = file.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        Self(time.map(|it| it.as_nanos() as u64).filter(|&it| it > 0).unwrap_or(file.ino()))
    }

    pub fn is_of(self, path: &Path) -> bool {
        path.metadata().is_ok_and(|file| Self::of(&file) == self)
    }

    /// Whether a directory has been renamed, or made by linking another's files, since `file` was written.
    /// Both keep the files' births, and change the directory's inode but none of its names. So does a new
    /// owner or mode.
    pub fn is_displaced(dir: &Path, file: &Path) -> bool {
        let (Ok(dir), Ok(file)) = (dir.metadata(), file.metadata()) else { return false };
        let written = |it: &Metadata| (it.mtime(), it.mtime_nsec());
        let changed = (dir.ctime(), dir.ctime_nsec());
        changed != written(&dir) && changed >= written(&file)
    }

    /// Replaces `path` in one durable step by a private file that may hold its own birth.
    pub fn write(path: &Path, contents: impl FnOnce(Self) -> Vec<u8>) -> Result<(), Error> {
        net::files::write_private_with(path, |file| Ok(contents(Self::of(&file.metadata()?))))
            .at(path)
    }
}
