//! Opening a store writes to it. One whose disk is full is read from a copy of its small files,
//! elsewhere, whose shelf has links to its volumes and room for those that it lacks.

use super::Settings;
use super::directory::Directory;
use crate::error::{At, Result};
use std::fs;
use std::path::Path;
use tempfile::TempDir;
use volumes::Shelf;

/// It holds the true store's lock.
pub struct StandIn {
    _dir: TempDir,
    original: Directory,
}

impl StandIn {
    /// Points `settings` at a new copy, in memory if there is room.
    pub fn new(settings: &mut Settings) -> Result<Self> {
        let original = Directory::lock(&settings.dir)?;
        let dir = copy(&original, Path::new("/dev/shm"))
            .or_else(|_| copy(&original, &std::env::temp_dir()))?;
        let root = std::path::absolute(&settings.dir).at(&settings.dir)?;
        let [from, to] = [&root, dir.path()].map(Shelf::within);
        for file in from.files() {
            let link = to.dir().join(file.strip_prefix(from.dir()).expect("it is on the shelf"));
            fs::create_dir_all(link.parent().expect("it is on a shelf")).at(&link)?;
            std::os::unix::fs::symlink(file, &link).at(&link)?;
        }
        to.note_prune(from.pruned(), &from.pruned_history().unwrap_or_default())?;
        settings.dir = dir.path().into();
        Ok(Self { _dir: dir, original })
    }

    pub fn is_wanted(&self) -> bool {
        self.original.is_wanted()
    }
}

fn copy(original: &Directory, parent: &Path) -> Result<TempDir> {
    let dir = tempfile::Builder::new().prefix("lockstep-store-").tempdir_in(parent).at(parent)?;
    if original.has_store()? {
        let (from, to) = (original.store(), Directory::lock(dir.path())?.store());
        fs::create_dir(&to).at(&to)?;
        for entry in fs::read_dir(&from).at(&from)? {
            let name = entry.at(&from)?.file_name();
            fs::copy(from.join(&name), to.join(&name)).at(&to)?;
        }
    }
    Ok(dir)
}
