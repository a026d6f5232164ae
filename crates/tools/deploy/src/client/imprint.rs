//! For a client that outlives a run.

use crate::names;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// It differs once a directory holds another run, another plan or another start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Imprint([Option<(u64, i64, i64)>; 4]);

impl Imprint {
    /// It reads no file.
    pub fn of(dir: &Path) -> Self {
        Self([names::MANIFEST, names::NETWORK, names::SETTINGS, names::PAST].map(|name| {
            let file = std::fs::metadata(dir.join(name)).ok()?;
            Some((file.ino(), file.mtime(), file.mtime_nsec()))
        }))
    }
}
