//! Whose a disk is, and who has it open.

use crate::error::{Error, Result};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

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
pub(crate) fn holder(dir: &Path) -> String {
    let find = || {
        let lock = dir.join(crate::store::LOCK).metadata().ok()?;
        let (major, minor) = (rustix::fs::major(lock.dev()), rustix::fs::minor(lock.dev()));
        let file = format!(" {major:02x}:{minor:02x}:{} ", lock.ino());
        let locks = std::fs::read_to_string("/proc/locks").ok()?;
        locks.split_once(&file)?.0.rsplit(' ').next()?.parse::<u32>().ok()
    };
    find().map_or("another process".into(), |pid| format!("process {pid}"))
}
