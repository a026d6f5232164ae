//! Opening a store writes to it. A store that is full, or is another user's, is read from a copy of its small
//! files, elsewhere, whose shelf has links to its volumes and room for those that it lacks.
//!
//! The copy is made with no lock, which its owner could not get back from a reader that is suspended. Files
//! that have not changed meanwhile are as a kill would have left them.

use super::Settings;
use super::directory::{NEXT, STORE, Stamp};
use crate::error::{At, Error, Result};
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;
use volumes::Shelf;

const TRAIL: &str = "trail";

pub struct StandIn {
    dir: TempDir,
    /// Each original, and its copy's name in `dir`.
    files: Vec<(PathBuf, PathBuf)>,
    /// The true store's, from before the copy.
    pub stamp: Stamp,
}

impl StandIn {
    /// Points each of `all` at a new copy, in memory if there is room. The copies are of one moment, or else
    /// this fails with [`Error::InUse`].
    pub fn for_each<'a>(all: impl Iterator<Item = &'a mut Settings>) -> Result<Vec<Self>> {
        let copy = |settings: &mut Settings| {
            let stamp = Stamp::of(settings.dir.clone());
            Self::new(settings, stamp.clone())
                .map_err(|error| if stamp.is_current() { error } else { Error::InUse(stamp.root) })
        };
        let all = all.map(copy).collect::<Result<Vec<_>>>()?;
        match all.iter().find(|it| !it.is_true()) {
            Some(torn) => Err(Error::InUse(torn.stamp.root.clone())),
            None => Ok(all),
        }
    }

    fn new(settings: &mut Settings, stamp: Stamp) -> Result<Self> {
        let files = small_files(settings)?;
        let dir =
            copy(&files, Path::new("/dev/shm")).or_else(|_| copy(&files, &std::env::temp_dir()))?;
        let root = std::path::absolute(&settings.dir).at(&settings.dir)?;
        let [from, to] = [&root, dir.path()].map(Shelf::within);
        for file in from.files() {
            let link = to.dir().join(file.strip_prefix(from.dir()).expect("it is on the shelf"));
            fs::create_dir_all(link.parent().expect("it is on a shelf")).at(&link)?;
            std::os::unix::fs::symlink(file, &link).at(&link)?;
        }
        to.note_prune(from.pruned(), &from.pruned_history().unwrap_or_default())?;
        (settings.dir, settings.trail) = (dir.path().into(), Some(dir.path().join(TRAIL)));
        Ok(Self { dir, files, stamp })
    }

    /// Two writes may leave a file with the same time.
    fn is_true(&self) -> bool {
        let is_same = |(original, name): &(PathBuf, PathBuf)| {
            fs::read(original).ok() == fs::read(self.dir.path().join(name)).ok()
        };
        self.files.iter().all(is_same) && self.stamp.is_current()
    }
}

/// Those of the store that is in use and of any that is furnished for a plan that has yet to start, and the trail.
fn small_files(Settings { dir, trail, .. }: &Settings) -> Result<Vec<(PathBuf, PathBuf)>> {
    let trail = trail.clone().filter(|it| it.exists());
    let mut all = Vec::from_iter(trail.map(|it| (it, TRAIL.into())));
    let names = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.file_name());
    for name in names.filter(|it| it == STORE || it.to_string_lossy().starts_with(NEXT)) {
        let store = dir.join(&name);
        for file in fs::read_dir(&store).at(&store)? {
            let file = file.at(&store)?;
            all.push((file.path(), Path::new(&name).join(file.file_name())));
        }
    }
    Ok(all)
}

fn copy(files: &[(PathBuf, PathBuf)], parent: &Path) -> Result<TempDir> {
    let dir = tempfile::Builder::new().prefix("lockstep-store-").tempdir_in(parent).at(parent)?;
    for (original, name) in files {
        let copy = dir.path().join(name);
        fs::create_dir_all(copy.parent().expect("it is in `dir`"))
            .and_then(|()| fs::copy(original, &copy))
            .at(&copy)?;
    }
    Ok(dir)
}
