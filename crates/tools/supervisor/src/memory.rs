//! The directory for a host's ports and node files, on a memory file system.
//!
//! The supervisor removes it. If the supervisor is killed, a cleaner process does, on finding its
//! pipe closed. If both are, the user's next run does, on finding the directory unlocked.

use crate::spawn;
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const SHARED_MEMORY: &str = "/dev/shm";
/// For the node files, and for the pages of which a port uses only a part.
const SPARE_BYTES: u64 = 16 << 20;
const PREFIX: &str = "lockstep-ports-";
/// Made once the directory is locked, so that a sweep spares one that is only just being made.
const OWNED: &str = "owned";

pub struct Memory {
    path: PathBuf,
    cleaner: Child,
    _lock: File,
    /// The inodes of its files, and when the directory had last changed.
    inventory: (BTreeSet<u64>, Option<SystemTime>),
}

impl Memory {
    /// For ports that take `port_bytes` if every cell is filled, on the host with this `data` directory.
    pub fn create(port_bytes: u64, data: &Path) -> io::Result<Self> {
        let dir = draft(port_bytes, data)?;
        let lock = File::open(dir.path())?;
        lock.lock()?;
        File::create(dir.path().join(OWNED))?;
        [Path::new(SHARED_MEMORY), data].into_iter().for_each(sweep);
        let cleaner = spawn::cleaner(dir.path())?;
        Ok(Self { cleaner, path: dir.keep(), _lock: lock, inventory: Default::default() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn node_file(&self, node: &str) -> PathBuf {
        node_file(&self.path, node)
    }

    /// Notes the files that are there now. Returns false if one that was noted before is gone.
    pub fn take_inventory(&mut self) -> io::Result<bool> {
        let changed = Some(self.path.metadata()?.modified()?);
        if changed == self.inventory.1 {
            return Ok(true);
        }
        let inodes = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.ino()));
        let now = (inodes.collect::<io::Result<_>>()?, changed);
        let (before, _) = std::mem::replace(&mut self.inventory, now);
        Ok(before.is_subset(&self.inventory.0))
    }

    /// By default systemd empties `/dev/shm` of an ordinary user's files when that user logs out.
    /// Running nodes keep their mappings, but one that starts again would not find the same port.
    pub fn has_lost_a_file(&mut self) -> bool {
        self.take_inventory().map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |whole| !whole)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.path);
        // An error means that it has died and been reaped before, and its id is no longer ours.
        if let Ok(None) = self.cleaner.try_wait() {
            let _ = self.cleaner.kill().and_then(|()| self.cleaner.wait());
        }
    }
}

pub fn node_file(ports: &Path, node: &str) -> PathBuf {
    ports.join(format!("{node}.node"))
}

/// A store to a mapped page for which a tmpfs has no room raises SIGBUS, so one that could not
/// hold the filled ports is passed over. Every driver can see `data`, but not a service's private temporary directory.
fn draft(port_bytes: u64, data: &Path) -> io::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(PREFIX).permissions(Permissions::from_mode(0o700));
    let free = rustix::fs::statvfs(SHARED_MEMORY).map_or(0, |it| it.f_bavail * it.f_frsize);
    let wanted = SPARE_BYTES + port_bytes;
    if free >= wanted
        && let Ok(dir) = builder.tempdir_in(SHARED_MEMORY)
    {
        return Ok(dir);
    }
    let dir = builder.tempdir_in(data)?;
    tracing::warn!(
        "note: {SHARED_MEMORY} cannot take {} MiB, so the ports are in {}, which may lower the rate",
        wanted >> 20,
        dir.path().display(),
    );
    Ok(dir)
}

/// The cleaner's whole life.
pub fn remove_when_orphaned(path: &Path) -> io::Result<()> {
    io::copy(&mut io::stdin(), &mut io::sink())?;
    // A node in its last moment may still create its port.
    for _ in 0..100 {
        if !is_ours(path) || fs::remove_dir_all(path).is_ok() {
            break;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

fn sweep(parent: &Path) {
    let paths = fs::read_dir(parent).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in paths.filter(|path| is_ours(path) && path.join(OWNED).exists()) {
        if !deploy::DirLock::is_held(&path) {
            let _ = fs::remove_dir_all(path);
        }
    }
}

/// Whether any user's host seems to run on this machine.
pub fn has_any_host() -> bool {
    fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten().any(|it| has_prefix(&it.path()))
}

fn has_prefix(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX))
}

pub fn is_ours(path: &Path) -> bool {
    let owned =
        |found: fs::Metadata| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    has_prefix(path) && path.symlink_metadata().is_ok_and(owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_that_shared_memory_has_no_room_for_go_where_drivers_look_already() {
        let data = tempfile::tempdir().unwrap();
        assert_eq!(draft(1 << 60, data.path()).unwrap().path().parent(), Some(data.path()));
    }
}
