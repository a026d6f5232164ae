//! A recorder's data directory: its lock, whose it is, and setting a damaged store aside.
//!
//! A store appears and disappears by renaming its directory, so it is there whole or not at all.

use super::checked;
use crate::error::{At, Error, Result};
use node::clock::since_boot;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use volumes::Shelf;
use xxhash_rust::xxh3::xxh3_64;

/// The version of a store's journal, checkpoint and log entries. Raise it with any change to them, unless that
/// only appends what an earlier reader passes over.
pub const FORMAT: u32 = 7;
/// Records from this format on are still read, so such a store needs only a new label. Its journal then goes on in
/// the present format.
const OLDEST_FORMAT: u32 = 5;

pub const LOCK: &str = "lock";
pub const STORE: &str = "store";
pub const IDENTITY: &str = "identity";
/// In a store that is not whole yet, for its host, which cannot open it.
pub const UNFILLED: &str = "unfilled";
/// The stores of plans that have yet to start here, and that of the plan before the present one.
pub const NEXT: &str = "next-";
const EARLIER: &str = "earlier";
/// In a furnished store: the seconds for which the machine had been up when the store was made.
const UPTIME: &str = "uptime";
/// In a store: the [list](Shelf::list_plans) of plans' files that the disk had when the store was furnished.
pub const EARLIER_FILES: &str = "earlier-files";
/// Two changes may be tried at once, but one that is this old was given up.
const FURNISHED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub run: u64,
    pub zone: u32,
    pub seat: u8,
}

impl Identity {
    /// For checksums, so that a file from another store never passes.
    pub(super) fn seed(&self) -> u64 {
        xxh3_64(&checked::encode(self))
    }

    fn furnished_in(&self, root: &Path) -> PathBuf {
        root.join(format!("{NEXT}{:016x}", self.run))
    }

    /// Whether a data directory has its store, in use or furnished.
    pub(crate) fn is_in(&self, root: &Path) -> bool {
        [root.join(STORE), self.furnished_in(root)].iter().any(|dir| self.is_of(dir))
    }

    /// The same, unless that has yet to be filled after a loss.
    pub(crate) fn is_filled_in(&self, root: &Path) -> bool {
        let store = root.join(STORE);
        self.is_in(root) && !(self.is_of(&store) && store.join(UNFILLED).exists())
    }

    /// Whether no release after 0.4.0 and its fixes has run on its store in a data directory.
    pub(crate) fn is_of_0_4_in(&self, root: &Path) -> bool {
        self.format_in(&root.join(STORE)) == Some(5)
    }

    fn is_of(&self, store: &Path) -> bool {
        self.format_in(store).is_some()
    }

    /// None unless the store is its own, and of a format that this version reads.
    fn format_in(&self, store: &Path) -> Option<u32> {
        let label = fs::read(store.join(IDENTITY)).ok()?;
        (OLDEST_FORMAT..=FORMAT).rfind(|&format| label == self.label(format))
    }

    fn label(&self, format: u32) -> Vec<u8> {
        checked::wrap(&checked::encode(&(format, self)), 0)
    }
}

pub struct Directory {
    root: PathBuf,
    _lock: File,
}

impl Directory {
    pub fn lock(root: &Path) -> Result<Self> {
        net::files::create_private_dir(root).at(root)?;
        // The last holder may have died between a rename and its sync.
        sync(root)?;
        let path = root.join(LOCK);
        let lock = File::create(&path).at(&path)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { root: root.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(root.into())),
            Err(TryLockError::Error(error)) => Err(error).at(&path),
        }
    }

    pub fn store(&self) -> PathBuf {
        self.root.join(STORE)
    }

    pub fn identity(&self) -> PathBuf {
        self.store().join(IDENTITY)
    }

    /// A mark that stays is taken away at the next start.
    pub fn note_filled(&self) {
        let _ = fs::remove_file(self.store().join(UNFILLED));
    }

    pub fn has_store(&self) -> Result<bool> {
        self.store().try_exists().at(&self.root)
    }

    /// Makes a store whose other files `fill` writes and syncs.
    pub fn create(&self, identity: Identity, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        self.install(&draft(&self.root.join("store.new"), identity, fill)?)
    }

    /// The same in place of a store whose files are kept. Returns their name, which begins with `why`.
    pub fn replace(
        &self,
        why: &str,
        identity: Identity,
        fill: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<PathBuf> {
        let draft = draft(&self.root.join("store.new"), identity, fill)?;
        let mut names = (1..).map(|number| self.root.join(format!("{why}-{number}")));
        let aside = names.find(|name| !name.exists()).expect("the numbers do not end");
        fs::rename(self.store(), &aside).at(&aside)?;
        self.install(&draft).map(|()| aside)
    }

    fn install(&self, draft: &Path) -> Result<()> {
        // A disk that is put back must not end its host's plan by what an earlier store had decided.
        let _ = fs::remove_file(self.root.join(SUCCESSOR));
        // Nor does another store's prune hold for this one.
        Shelf::within(&self.root).forget_prune()?;
        fs::rename(draft, self.store()).at(draft)?;
        sync(&self.root)
    }

    /// Puts the store that was [furnished](furnish) in place, if it is this one. Returns whether it did.
    pub fn take_up(&self, identity: Identity) -> Result<bool> {
        let next = identity.furnished_in(&self.root);
        if !identity.is_of(&next) {
            return Ok(false);
        }
        if self.has_store()? {
            let earlier = self.root.join(EARLIER);
            remove(&earlier)?;
            fs::rename(self.store(), &earlier).at(&earlier)?;
        }
        let _ = fs::remove_file(next.join(UPTIME));
        self.install(&next).map(|()| true)
    }

    /// Labels its stores of earlier formats with the present one. An earlier release then refuses them,
    /// and never meets a record that it cannot read.
    pub fn upgrade(&self, identity: Identity) -> Result<()> {
        for store in [self.store(), identity.furnished_in(&self.root)] {
            if identity.format_in(&store).is_some_and(|it| it < FORMAT) {
                let path = store.join(IDENTITY);
                net::files::write_private(&path, &identity.label(FORMAT)).at(&path)?;
            }
        }
        Ok(())
    }

    /// Refuses a store that is another recorder's. Returns its format.
    pub fn check(&self, expected: Identity, earlier_plans: &[u64]) -> Result<u32> {
        let path = self.identity();
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.reading(&path)?,
        };
        let foreign = |what| Err(Error::Foreign { path: self.root.clone(), what });
        let format: u32 = checked::decode(&bytes, 0, "its identity")?;
        // Every format so far has had the same identity.
        let found = checked::decode::<(u32, Identity)>(&bytes, 0, "its identity").map(|it| it.1);
        if format <= FORMAT && found.as_ref().is_ok_and(|it| earlier_plans.contains(&it.run)) {
            return Err(Error::Damaged("it is from before a change or an upgrade".into()));
        }
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return foreign(format!(
                "has storage format {format}, and this version reads {OLDEST_FORMAT} to {FORMAT}"
            ));
        }
        match found? {
            found if found.run != expected.run => foreign(
                "is from another run, or from after a change that this host has not had".into(),
            ),
            found if found != expected => {
                foreign(format!("belongs to seat {} of zone {}", found.seat, found.zone))
            }
            _ => Ok(format),
        }
    }
}

/// Tells whether a data directory's store, or its prune, has been written since.
#[derive(Clone, PartialEq)]
pub struct Stamp {
    pub(super) root: PathBuf,
    written: BTreeMap<PathBuf, Option<SystemTime>>,
    pruned: u64,
}

impl Stamp {
    pub fn of(root: PathBuf) -> Self {
        let files = fs::read_dir(root.join(STORE)).into_iter().flatten().flatten();
        let written = files.map(|it| (it.path(), it.metadata().and_then(|it| it.modified()).ok()));
        Self { written: written.collect(), pruned: Shelf::within(&root).pruned(), root }
    }

    pub fn is_current(&self) -> bool {
        *self == Self::of(self.root.clone())
    }
}

/// Makes a store beside any that is in use, for a plan that has not begun. It needs no lock.
pub fn furnish(
    root: &Path,
    identity: Identity,
    fill: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    net::files::create_private_dir(root).at(root)?;
    // That takes too long for the moment of the switch.
    remove(&root.join(EARLIER))?;
    for entry in fs::read_dir(root).at(root)?.flatten() {
        if entry.file_name().to_string_lossy().starts_with(NEXT)
            && least_age(&entry.path()) > FURNISHED_FOR
        {
            remove(&entry.path())?;
        }
    }
    let fill = |dir: &Path| {
        note_uptime(dir);
        let list = Shelf::within(root).list_plans();
        if !list.is_empty() {
            net::files::write_private(&dir.join(EARLIER_FILES), list.as_bytes()).at(dir)?;
        }
        fill(dir)
    };
    draft(&identity.furnished_in(root), identity, fill).and_then(|_| sync(root))
}

/// If that fails, the store is only kept for longer.
fn note_uptime(furnished: &Path) {
    let _ = fs::write(furnished.join(UPTIME), since_boot().as_secs().to_string());
}

/// A furnished store is at least so old, whether or not the machine has rebooted since.
fn least_age(furnished: &Path) -> Duration {
    let noted = fs::read_to_string(furnished.join(UPTIME)).ok().and_then(|it| it.parse().ok());
    let Some(noted) = noted.map(Duration::from_secs) else {
        note_uptime(furnished);
        return Duration::ZERO;
    };
    let now = since_boot();
    now.checked_sub(noted).unwrap_or(now)
}

/// The identity comes last, so a store that has one is whole.
fn draft(
    dir: &Path,
    identity: Identity,
    fill: impl FnOnce(&Path) -> Result<()>,
) -> Result<PathBuf> {
    let _ = fs::remove_file(dir.join(IDENTITY));
    remove(dir)?;
    fs::create_dir(dir).at(dir)?;
    fill(dir)?;
    net::files::write_private(&dir.join(IDENTITY), &identity.label(FORMAT)).at(dir)?;
    Ok(dir.into())
}

fn remove(dir: &Path) -> Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.at(dir),
    }
}

pub fn sync(dir: &Path) -> Result<()> {
    net::files::sync(dir).at(dir)
}

/// Has what follows the plan of the present store, if that has seen it end.
pub(crate) const SUCCESSOR: &str = "successor";

/// For the host of the recorder with this directory, whether or not that runs.
pub fn successor(disk: &Path) -> Option<Vec<u8>> {
    fs::read(disk.join(SUCCESSOR)).ok()
}
