//! A directory of volumes. Each is stored only after all that it links to.

use crate::file::{FOR_EVER, Index, Label, MARK, Name, Volume, prune_mark, read_prune_mark};
use crate::{Column, Contents, Error, Sources, at};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Holds the tick below which the store that owns the shelf gives no outputs.
const PRUNED: &str = "pruned";
/// Holds the volumes of files.
const PLANS: &str = "plans";
/// Volumes share a directory if they reach into the same span of so many ticks: about 90 minutes.
const SPAN: u64 = 250_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelf(PathBuf);

impl Shelf {
    /// The shelf of a recorder's disk, a host's data, a bundle or a backup. It need not exist yet.
    pub fn within(dir: &Path) -> Self {
        Self(dir.join("volumes"))
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn path(&self, name: Name) -> PathBuf {
        self.0.join(match name.reach {
            FOR_EVER => format!("{PLANS}/{name}"),
            reach => format!("{}/{reach}-{name}", reach - reach % SPAN),
        })
    }

    /// The volume of ticks that belongs in this file.
    pub(crate) fn name_at(path: &Path) -> Option<Name> {
        let (reach, digest) = path.file_name()?.to_str()?.split_once('-')?;
        Some(Name { reach: reach.parse().ok()?, digest: hex::FromHex::from_hex(digest).ok()? })
    }

    /// It looks at no byte, so the volume may be damaged.
    pub fn has(&self, name: Name) -> bool {
        self.path(name).exists()
    }

    /// Durably stores a volume whose links are here.
    pub fn put(&self, volume: &Volume) -> Result<(), Error> {
        let path = self.path(volume.name());
        write(&path, volume.bytes()).map_err(at(&path))
    }

    /// The same, unless a sound copy is here.
    pub fn add_new(&self, volume: &Volume) -> Result<(), Error> {
        self.read(volume.name()).map_or_else(|| self.put(volume), |_| Ok(()))
    }

    /// Gets a volume and all that it links to, as far as they are not here, or are here without outputs that a
    /// source still has. `stored` hears of each. What is cut short is not done again.
    pub fn fetch(
        &self,
        name: Name,
        sources: &Sources,
        stored: &mut impl FnMut(&Volume),
    ) -> Result<(), Error> {
        self.fetch_missing(name, sources, stored)?;
        self.mend_pruned(&[name], sources, stored)
    }

    /// The same, but it takes any file that is here as it is. So it costs nothing for a long history.
    pub fn fetch_missing(
        &self,
        name: Name,
        sources: &Sources,
        stored: &mut impl FnMut(&Volume),
    ) -> Result<(), Error> {
        let is_done = self.has(name) || sources.has_given_up(name);
        if is_done { Ok(()) } else { self.add(&sources.volume(name)?, sources, stored) }
    }

    /// Reads a volume from this shelf, once it has replaced a copy that is missing or damaged, or that
    /// lacks outputs which are wanted. It looks at none that the volume links to: [`walk`] does.
    pub fn secure(
        &self,
        name: Name,
        sources: &Sources,
        stored: &mut impl FnMut(&Volume),
    ) -> Result<Volume, Error> {
        let volume = match self.read(name) {
            Some(own) if sources.is_enough(&own) => return Ok(own),
            Some(own) => match sources.volume(name) {
                Ok(whole) if !whole.is_pruned => whole,
                _ => return Ok(own),
            },
            None => sources.volume(name)?,
        };
        self.add(&volume, sources, stored).map(|()| volume)
    }

    /// Fetches the links of a volume that is at hand, and stores it. It takes the place of any copy.
    pub fn add(
        &self,
        volume: &Volume,
        sources: &Sources,
        stored: &mut impl FnMut(&Volume),
    ) -> Result<(), Error> {
        volume.links().iter().try_for_each(|&link| self.fetch_missing(link, sources, stored))?;
        self.put(volume).map(|()| stored(volume))
    }

    /// Reads a whole volume. None if it is missing or damaged.
    pub fn read(&self, name: Name) -> Option<Volume> {
        Sources::new([self.clone()]).volume(name).ok()
    }

    /// The tick below which its store gives no outputs. It says nothing of any other zone or history, so
    /// it goes with no copy of a volume.
    pub fn pruned(&self) -> u64 {
        self.mark().map_or(0, |(tick, _)| tick)
    }

    /// The store's own words for the history that was pruned. Release 0.4.0 wrote none.
    pub fn pruned_history(&self) -> Option<Vec<u8>> {
        self.mark().map(|(_, history)| history).filter(|it| !it.is_empty())
    }

    fn mark(&self) -> Option<(u64, Vec<u8>)> {
        let bytes = fs::read(self.0.join(PRUNED)).ok()?;
        let (mark, history) = bytes.split_at_checked(prune_mark(0).len())?;
        Some((read_prune_mark(mark)?, history.into()))
    }

    /// Raises that tick, and frees no room.
    pub fn note_prune(&self, before: u64, history: &[u8]) -> Result<(), Error> {
        let (path, mark) = (self.0.join(PRUNED), [&prune_mark(before), history].concat());
        if before <= self.pruned() { Ok(()) } else { write(&path, &mark) }.map_err(at(&path))
    }

    /// Durably sets that tick back to 0.
    pub fn forget_prune(&self) -> Result<(), Error> {
        let path = self.0.join(PRUNED);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == NotFound => Ok(()),
            removed => removed.and_then(|()| net::files::sync(&self.0)).map_err(at(&path)),
        }
    }

    /// Gives up the outputs below a tick that the chains of these heads have, and frees the room of each volume
    /// that has no others. Names stay as they are. It needs no room itself, if there is any to free.
    ///
    /// Another zone's chain stays whole, since a later change may give that chain back.
    pub fn prune(&self, heads: &[Name], before: u64, history: &[u8]) -> Result<(), Error> {
        let (mut others, mut chains) = (BTreeSet::from_iter(self.names()), Vec::new());
        for &head in heads {
            let (mut chain, mut outcome) = (BTreeMap::new(), Ok(()));
            walk(head, &mut |name, _| {
                let volume = self.read(name).filter(|_| outcome.is_ok())?;
                others.remove(&name);
                for (extent, ticks) in volume.outputs() {
                    let all = chain.entry(extent.column).or_insert(ticks.clone());
                    *all = all.start.min(ticks.start)..all.end.max(ticks.end);
                }
                outcome = self.cut(&volume, before, history);
                Some(volume)
            });
            chains.push(outcome.map(|()| chain)?);
        }
        // Recorders that seal at once leave volumes with the same outputs beside a chain.
        for volume in others.into_iter().filter_map(|name| self.read(name)) {
            let has_all = |chain: &BTreeMap<Column, Range<u64>>| {
                volume.outputs().all(|(extent, ticks)| {
                    let all = chain.get(&extent.column);
                    all.is_some_and(|all| all.start <= ticks.start && ticks.end <= all.end)
                })
            };
            if chains.iter().any(has_all) {
                self.cut(&volume, before, history)?;
            }
        }
        self.note_prune(before, history)
    }

    fn cut(&self, volume: &Volume, before: u64, history: &[u8]) -> Result<(), Error> {
        let is_of_ticks = matches!(volume.index.label, Label::Ticks(_));
        if !is_of_ticks || volume.outputs().any(|(_, ticks)| ticks.end > before) {
            return Ok(());
        }
        let pruned = volume.clone().without_outputs(before);
        if pruned.bytes().len() >= volume.bytes().len() {
            return Ok(());
        }
        match self.note_prune(before, history).and_then(|()| self.put(&pruned)) {
            Err(Error::File { cause, .. })
                if matches!(cause.kind(), StorageFull | QuotaExceeded) =>
            {
                let path = self.path(pruned.name());
                shorten(&path, pruned.bytes()).map_err(at(&path))
            }
            outcome => outcome,
        }
    }

    /// Deletes every volume below a floor, of whatever chain, and returns how many bytes they had. One
    /// that stays only takes room, until the next call.
    pub fn drop_below(&self, floor: u64) -> u64 {
        let is_below = |path: &PathBuf| {
            let tick = path.file_name().and_then(|it| it.to_str()?.split('-').next()?.parse().ok());
            tick.is_some_and(|tick: u64| tick < floor)
        };
        let mut freed = 0;
        for dir in entries(&self.0).filter(is_below) {
            freed += entries(&dir).filter(is_below).map(remove).sum::<u64>();
            // The floor's own span may be about to get a volume.
            if dir != self.0.join((floor - floor % SPAN).to_string()) {
                let _ = fs::remove_dir(dir);
            }
        }
        freed
    }

    /// The names of the volumes of files that are here now, one to a line.
    pub fn list_plans(&self) -> String {
        let line = |path: PathBuf| Some(format!("{}\n", path.file_name()?.to_str()?));
        entries(&self.0.join(PLANS)).filter_map(line).collect()
    }

    /// Deletes the volumes in an earlier [list](Self::list_plans) that the `needed` do not lead to, and returns how
    /// many bytes they had. Volumes that have come since may be of a plan that is yet to begin.
    pub fn drop_plans(&self, needed: impl Iterator<Item = Name>, list: &str) -> u64 {
        let (dir, mut is_whole) = (self.0.join(PLANS), true);
        let mut unneeded = BTreeSet::from_iter(list.lines().map(|name| dir.join(name)));
        let mut note = |name: Name, _| {
            (name.reach == FOR_EVER).then_some(())?;
            unneeded.remove(&self.path(name));
            let volume = self.read(name);
            is_whole &= volume.is_some();
            volume
        };
        needed.for_each(|root| walk(root, &mut note));
        // A needed volume that has yet to be mended may lead to any other.
        entries(&dir).filter(|path| is_whole && unneeded.contains(path)).map(remove).sum()
    }

    /// Deletes what was left by writes that were cut short. A writer locks its draft before the first byte.
    pub fn tidy(&self) {
        let is_draft = |path: &PathBuf| {
            path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."))
        };
        let is_left = |file: fs::File| {
            file.metadata().is_ok_and(|it| it.len() > 0) && file.try_lock().is_ok()
        };
        let left = self.files().filter(is_draft).filter(|it| fs::File::open(it).is_ok_and(is_left));
        left.for_each(|path| drop(fs::remove_file(path)));
    }

    /// Those of its volumes of ticks, and of its bases, in no order.
    pub fn names(&self) -> impl Iterator<Item = Name> + use<> {
        self.files().filter_map(|path| Self::name_at(&path))
    }

    /// In no order.
    pub fn files(&self) -> impl Iterator<Item = PathBuf> + use<> {
        entries(&self.0).flat_map(|dir| entries(&dir))
    }
}

pub(crate) fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Has a volume read, and once each all that it links to, directly or not. `read` is also told the number
/// of any that it has come to within a chain.
pub fn walk(name: Name, read: &mut impl FnMut(Name, Option<u64>) -> Option<Volume>) {
    walk_after(0, (name, None), read)
}

/// Leaves out a chain's volumes up to number `done`.
fn walk_after(
    mut done: u64,
    (name, number): (Name, Option<u64>),
    read: &mut impl FnMut(Name, Option<u64>) -> Option<Volume>,
) {
    let Some(Index { links, label, .. }) = read(name, number).map(Volume::into_index) else {
        return;
    };
    let Label::Ticks(contents) = label else {
        return links.into_iter().for_each(|link| walk(link, read));
    };
    let number = contents.number;
    for (number, link) in Contents::linked(number).zip(links) {
        if number > done {
            walk_after(std::mem::replace(&mut done, number), (link, Some(number)), read);
        }
    }
}

/// Returns how many bytes that has freed.
fn remove(file: PathBuf) -> u64 {
    let length = file.metadata().map_or(0, |it| it.len());
    fs::remove_file(file).map_or(0, |()| length)
}

/// Turns a volume's file into its pruned form where it is.
fn shorten(path: &Path, pruned: &[u8]) -> std::io::Result<()> {
    let (file, start) = (fs::File::options().write(true).open(path)?, pruned.len() - MARK);
    file.write_all_at(&pruned[start..], start as u64)?;
    file.sync_data()?;
    file.set_len(pruned.len() as u64)?;
    file.sync_all()
}

fn write(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    net::files::create_private_dir(path.parent().expect("it is on a shelf"))?;
    net::files::write_private_with(path, |draft| draft.lock().map(|()| bytes))
}
