//! Whose a disk is, and who has it open.

use crate::error::{Error, Result};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// How long a reader that has been woken gets to let go of a disk.
const AWAKE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(5);

/// Fails unless the caller owns this directory, or the one in which it would be made. Files are private,
/// so the owner could not read any that the caller wrote.
pub fn require_owner(dir: &Path) -> Result<()> {
    let owner = dir.ancestors().find_map(|it| it.metadata().ok()).map(|it| it.uid());
    match owner.filter(|&it| it != rustix::process::geteuid().as_raw()) {
        Some(owner) => Err(Error::NotOwner { path: dir.into(), owner }),
        None => Ok(()),
    }
}

/// The process that has the lock of this data directory, as far as the kernel tells.
fn find_holder(dir: &Path) -> Option<Pid> {
    let lock = dir.join(crate::store::LOCK).metadata().ok()?;
    let (major, minor) = (rustix::fs::major(lock.dev()), rustix::fs::minor(lock.dev()));
    let file = format!(" {major:02x}:{minor:02x}:{} ", lock.ino());
    let locks = std::fs::read_to_string("/proc/locks").ok()?;
    let pid = locks.split_once(&file)?.0.rsplit(' ').next()?.parse().ok()?;
    Pid::from_raw(Some(pid).filter(|&it| it > 0)?)
}

pub(crate) fn holder(dir: &Path) -> String {
    find_holder(dir).map_or("another process".into(), |pid| format!("process {pid}"))
}

/// Lets a reader that was suspended while it opened this disk go on until it has let go, and suspends it
/// again. Its lock cannot be taken from it, since it may be in the midst of a write. No recorder may
/// be running on the disk.
pub fn wake_holder(dir: &Path) {
    let is_suspended = |pid: &Pid| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with('T'))
    };
    let Some(pid) = find_holder(dir).filter(is_suspended) else { return };
    let (began, mut holds) = (Instant::now(), true);
    // So no signal goes to another process that gets its number.
    let Ok(process) = pidfd_open(pid, PidfdFlags::empty()) else { return };
    while holds && began.elapsed() < AWAKE && pidfd_send_signal(&process, Signal::CONT).is_ok() {
        std::thread::sleep(POLL);
        holds = find_holder(dir) == Some(pid);
    }
    let _ = pidfd_send_signal(&process, Signal::STOP);
}
