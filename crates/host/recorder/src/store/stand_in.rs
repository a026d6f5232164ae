//! Opening a store writes to it. One that is full, or is another user's, is read from a copy of its small
//! files, elsewhere, whose shelf has links to its volumes and room for those that it lacks.

use super::Settings;
use super::directory::{Directory, LOCK, NEXT, STORE};
use crate::error::{At, Result};
use std::fs;
use std::path::Path;
use tempfile::TempDir;
use volumes::Shelf;

pub struct StandIn {
    _dir: TempDir,
}

impl StandIn {
    /// Points `settings` at a new copy, in memory if there is room. It also gives the true store's lock,
    /// unless no process has had that disk.
    pub fn new(settings: &mut Settings) -> Result<(Self, Option<Directory>)> {
        let has_lock = settings.dir.join(LOCK).exists();
        let lock = has_lock.then(|| Directory::lock(&settings.dir)).transpose()?;
        let dir = copy(&settings.dir, Path::new("/dev/shm"))
            .or_else(|_| copy(&settings.dir, &std::env::temp_dir()))?;
        let root = std::path::absolute(&settings.dir).at(&settings.dir)?;
        let [from, to] = [&root, dir.path()].map(Shelf::within);
        for file in from.files() {
            let link = to.dir().join(file.strip_prefix(from.dir()).expect("it is on the shelf"));
            fs::create_dir_all(link.parent().expect("it is on a shelf")).at(&link)?;
            std::os::unix::fs::symlink(file, &link).at(&link)?;
        }
        to.note_prune(from.pruned(), &from.pruned_history().unwrap_or_default())?;
        settings.dir = dir.path().into();
        Ok((Self { _dir: dir }, lock))
    }
}

/// Copies the store that is in use, and any that is furnished for a plan that has yet to start.
fn copy(original: &Path, parent: &Path) -> Result<TempDir> {
    let dir = tempfile::Builder::new().prefix("lockstep-store-").tempdir_in(parent).at(parent)?;
    let names = fs::read_dir(original).into_iter().flatten().flatten().map(|it| it.file_name());
    for name in names.filter(|it| it == STORE || it.to_string_lossy().starts_with(NEXT)) {
        let (from, to) = (original.join(&name), dir.path().join(&name));
        fs::create_dir(&to).at(&to)?;
        for entry in fs::read_dir(&from).at(&from)? {
            let name = entry.at(&from)?.file_name();
            fs::copy(from.join(&name), to.join(&name)).at(&to)?;
        }
    }
    Ok(dir)
}
