//! The directory for a host's ports and node files, on a memory file system.
//!
//! The supervisor removes it. If the supervisor is killed, a janitor process does, on finding its
//! pipe closed. If both are, the user's next run does, on finding the directory unlocked.

use crate::commands::node;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

const SHARED_MEMORY: &str = "/dev/shm";
const PREFIX: &str = "lockstep-ports-";
/// Made once the directory is locked, so that a sweep spares one that is only just being made.
const OWNED: &str = "owned";

pub struct Memory {
    path: PathBuf,
    janitor: Child,
    _lock: File,
}

impl Memory {
    pub fn create() -> io::Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(PREFIX).permissions(Permissions::from_mode(0o700));
        let dir = builder.tempdir_in(SHARED_MEMORY).or_else(|_| builder.tempdir())?;
        let lock = File::open(dir.path())?;
        lock.lock()?;
        File::create(dir.path().join(OWNED))?;
        dir.path().parent().map(sweep);
        Ok(Self { janitor: node::spawn_janitor(dir.path())?, path: dir.keep(), _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.path);
        // An error means that it has died and been reaped before, and its id is no longer ours.
        if let Ok(None) = self.janitor.try_wait() {
            let _ = self.janitor.kill().and_then(|()| self.janitor.wait());
        }
    }
}

/// The janitor's whole life.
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

fn is_ours(path: &Path) -> bool {
    let owned =
        |found: fs::Metadata| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX))
        && path.symlink_metadata().is_ok_and(owned)
}
