//! The one durable step that puts a new plan's files in the place of the old one's.
//!
//! They are written in `next/`. Renaming that to `taken/` is the switch. Its files are then moved up one
//! by one, and whoever finds `taken/` after a crash moves the rest.

use crate::error::{At, Error};
use crate::past::Past;
use crate::{Opening, inventory, litter, names};
use std::fs::{self, File};
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};

/// What a plan that takes over from another starts from.
pub struct Handover {
    pub past: Past,
    pub opening: Opening,
}

impl Handover {
    /// The opening of a plan with so many zones.
    pub fn opening_for(&self, zones: usize) -> Opening {
        let (inherited, floor) = (self.past.inherited(zones), self.past.floor());
        Opening { inherited, floor, ..self.opening.clone() }
    }
}

/// Makes an empty `next/`.
pub fn begin(dir: &Path) -> Result<PathBuf, Error> {
    let next = dir.join(names::NEXT);
    complete(dir).and_then(|()| abandon(dir))?;
    let is_foreign = |path: &PathBuf| !litter::holds_a_plan(path) && path.exists();
    if let Some(path) = [next.clone(), dir.join(names::TAKEN)].into_iter().find(is_foreign) {
        let path = path.display();
        return Err(Error::Refused(format!("{path} is in the way of a new plan; move it")));
    }
    net::files::create_private_dir(&next).at(&next).map(|()| next)
}

/// Makes the plan in `next/` the plan of `dir`.
pub fn switch(dir: &Path) -> Result<(), Error> {
    inventory::tie(&dir.join(names::NEXT))?;
    commit(dir).and_then(|()| complete(dir))
}

/// The durable step alone, for a plan whose files are [tied](inventory::tie).
pub fn commit(dir: &Path) -> Result<(), Error> {
    let next = dir.join(names::NEXT);
    fs::rename(&next, dir.join(names::TAKEN)).and_then(|()| net::files::sync(dir)).at(&next)
}

/// Deletes `next/`.
pub fn abandon(dir: &Path) -> Result<(), Error> {
    let next = dir.join(names::NEXT);
    if !litter::holds_a_plan(&next) {
        return Ok(());
    }
    fs::remove_dir_all(&next).and_then(|()| net::files::sync(dir)).at(&next)
}

/// Whether a switch has begun, and is not complete.
pub(crate) fn is_under_way(dir: &Path) -> bool {
    litter::holds_a_plan(&dir.join(names::TAKEN))
}

/// Completes a switch, if one has begun.
pub fn complete(dir: &Path) -> Result<(), Error> {
    if !is_under_way(dir) {
        return Ok(());
    }
    let taken = dir.join(names::TAKEN);
    let lock = match File::open(&taken) {
        Err(error) if error.kind() == NotFound => return Ok(()),
        opened => opened.at(&taken)?,
    };
    let moved = || {
        lock.lock()?;
        if !taken.exists() {
            return Ok(());
        }
        net::files::sync(dir)?;
        for entry in fs::read_dir(&taken)? {
            let name = entry?.file_name();
            let place = dir.join(&name);
            if place.is_dir() {
                // Deleting one takes long, so that is left to `litter::tidy`.
                let retired = dir.join(names::RETIRED);
                fs::create_dir_all(&retired)?;
                fs::rename(&place, retired.join(format!("{:016x}", rand::random::<u64>())))?;
            }
            fs::rename(taken.join(name), place)?;
        }
        net::files::sync(dir)?;
        fs::remove_dir(&taken)
    };
    moved().at(&taken)
}
