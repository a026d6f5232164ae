//! One supervisor to a directory. The kernel frees the lock when its holder dies.

use crate::error::{At, Error};
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind::*};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// How long a client that only asks [`DirLock::is_held`] may be held up in that.
const PROBE_PATIENCE: Duration = Duration::from_secs(30);
/// Long enough to outlast a holder that has just been killed.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct DirLock {
    dir: File,
}

impl Drop for DirLock {
    /// A child that another thread has just forked shares the file, and would keep it locked until its `exec`.
    fn drop(&mut self) {
        let _ = self.dir.unlock();
    }
}

impl DirLock {
    /// Creates the directory if need be.
    pub fn take(path: &Path) -> Result<Self, Error> {
        Self::take_within(path, PATIENCE)
    }

    /// The same, for one that others hold for a while.
    pub fn take_within(path: &Path, patience: Duration) -> Result<Self, Error> {
        let unfit = |cause: io::Error| match cause.kind() {
            AlreadyExists | NotADirectory | NotFound | PermissionDenied | InvalidFilename => {
                Error::Refused(format!("cannot use {} as a directory: {cause}", path.display()))
            }
            // It may pass, so it is not the user's mistake.
            _ => Error::File { path: path.into(), cause },
        };
        net::files::create_private_dir(path).map_err(unfit)?;
        let (dir, began) = (File::open(path).at(path)?, Instant::now());
        let is_probed = || began.elapsed() < PROBE_PATIENCE && !Self::is_held(path);
        loop {
            match dir.try_lock() {
                Ok(()) => return Ok(Self { dir }),
                Err(TryLockError::WouldBlock) if began.elapsed() < patience || is_probed() => {
                    sleep(Duration::from_millis(5))
                }
                Err(TryLockError::WouldBlock) => return Err(Error::InUse(path.into())),
                Err(TryLockError::Error(cause)) => return Err(cause).at(path),
            }
        }
    }

    pub fn is_held(path: &Path) -> bool {
        File::open(path).is_ok_and(Self::is_refused)
    }

    /// Any shared lock that it gets ends when it is dropped, as a holder's does.
    fn is_refused(dir: File) -> bool {
        let probe = Self { dir };
        matches!(probe.dir.try_lock_shared(), Err(TryLockError::WouldBlock))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_with_its_holder_although_a_child_has_its_file() {
        let dir = tempfile::tempdir().unwrap();
        let lock = DirLock::take(dir.path()).unwrap();
        let _inherited = lock.dir.try_clone().unwrap();
        drop(lock);
        assert!(!DirLock::is_held(dir.path()));
    }

    #[test]
    fn a_probe_leaves_no_lock_although_a_child_has_its_file() {
        let dir = tempfile::tempdir().unwrap();
        let inherited = File::open(dir.path()).unwrap();
        assert!(!DirLock::is_refused(inherited.try_clone().unwrap()));
        File::open(dir.path()).unwrap().try_lock().unwrap();
    }

    #[test]
    fn a_probe_that_is_held_up_past_the_patience_refuses_no_start() {
        let dir = tempfile::tempdir().unwrap();
        let probe = File::open(dir.path()).unwrap();
        probe.lock_shared().unwrap();
        std::thread::spawn(move || {
            sleep(Duration::from_millis(100));
            drop(probe);
        });
        DirLock::take_within(dir.path(), Duration::ZERO).unwrap();
    }
}
