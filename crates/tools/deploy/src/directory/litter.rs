//! Tells what was made here from what the operator keeps under the same names, and deletes only the first.

use crate::{names, released, stored};
use std::fs;
use std::path::{Path, PathBuf};
use volumes::Shelf;

fn entries(dir: &Path) -> impl Iterator<Item = (String, PathBuf)> + use<> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.map(|entry| (entry.file_name().to_string_lossy().into(), entry.path()))
}

fn is_hex(text: &str) -> bool {
    text.len() >= 16 && text.bytes().all(|it| it.is_ascii_hexdigit())
}

/// Whether a write that was cut short has left it.
pub(crate) fn is_draft(name: &str) -> bool {
    name.starts_with(".tmp")
}

/// For a name in `feed/`.
pub fn is_spool(name: &str) -> bool {
    name.strip_suffix(".bin").is_some_and(is_hex) || is_draft(name)
}

fn is_of_client(name: &str) -> bool {
    use names::*;
    OF_CLIENT.contains(&name) || [SETTINGS, DIRECTORY].contains(&name) || is_draft(name)
}

/// Whether a directory is there, with nothing but what this or an earlier release writes for a plan
/// that has not begun. A backup has volumes besides, and a run has its events.
pub(crate) fn holds_a_plan(dir: &Path) -> bool {
    use names::*;
    let others =
        [NETWORK, SHARE, ORIGIN, OPENING, OUTLIERS, CREATING, BACKUP, FEED, RECORDERS, CLIENT];
    let is_backup = is_backup_mark(dir);
    let is_of_plan = |name: &str| {
        is_of_client(name)
            || others.contains(&name)
            || (!is_backup && released::STAGED.contains(&name))
    };
    dir.is_dir() && entries(dir).all(|(name, _)| is_of_plan(&name))
}

/// Whether `dir` has the file that makes it a backup, and not just something of that name.
pub(crate) fn is_backup_mark(dir: &Path) -> bool {
    let mark = dir.join(names::BACKUP);
    mark.metadata().is_ok_and(|it| it.is_file() && it.len() <= stored::HEADER)
}

/// Deletes what a run or a host no longer needs once it has a plan: what was there of a backup or an
/// earlier release, and what the last switch put aside. What stays only takes room.
pub fn tidy(dir: &Path) {
    if !crate::inventory::is_hosts(dir) {
        if is_backup_mark(dir) {
            let _ = fs::remove_file(dir.join(names::BACKUP));
        }
        let shelf = Shelf::within(dir);
        let _ = fs::remove_file(shelf.dir().join("pruned"));
        clear(shelf.dir(), |name| name.rsplit('-').next().is_some_and(is_hex));
        clear(&dir.join(released::PAST), |name| name.strip_suffix(".volume").is_some_and(is_hex));
    }
    let retired = dir.join(names::RETIRED);
    let is_ours = |name: &str| name.starts_with("rec-") || is_spool(name) || is_of_client(name);
    for (name, aside) in entries(&retired) {
        if is_hex(&name) && entries(&aside).all(|(name, _)| is_ours(&name)) {
            let _ = fs::remove_dir_all(aside);
        }
    }
    let _ = fs::remove_dir(retired);
}

/// Deletes the chosen files of each directory in `dir`, and what is empty by that.
fn clear(dir: &Path, is_ours: impl Fn(&str) -> bool) {
    let mut has_cleared = false;
    for (_, part) in entries(dir) {
        let ours = entries(&part).filter(|(name, _)| is_ours(name));
        if ours.filter(|(_, file)| fs::remove_file(file).is_ok()).count() > 0 {
            has_cleared |= fs::remove_dir(part).is_ok();
        }
    }
    if has_cleared {
        let _ = fs::remove_dir(dir);
    }
}

impl crate::HostBundle {
    /// The shelf on which `bundle --from` has put the history, if old ticks may be dropped from it. They stay in a
    /// bundle that is still where it was written, since an abandoned restore begins again from there.
    pub fn restored_shelf(&self) -> Option<Shelf> {
        let is_in_place = self.original.join("../..").join(names::ROLL).exists();
        (!self.is_local() && !is_in_place).then(|| Shelf::within(&self.original))
    }
}
