//! Makes the disk under a running recorder's journal lose writes that were not synced.
//!
//! It follows the recorder's main thread, which alone writes and syncs the journal. Writes are
//! undone while that thread is stopped and its store is locked, so nothing else can have read them.

use crate::tracee::{Stop, Tracee};
use crate::unsynced::Unsynced;
use nix::errno::Errno;
use rand::prelude::*;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Instant;

#[derive(Clone, Copy)]
pub enum Failure {
    /// The next fsync gives `EIO`.
    Fsync,
    /// No fsync begins after `stalls`, and the recorder's thread runs no further after `off`.
    Power { stalls: Instant, off: Instant },
}

/// Dropping it kills the recorder, unless that has been given its error.
pub struct FailingDisk {
    lost: Receiver<io::Result<u64>>,
    _alive: Sender<()>,
}

impl FailingDisk {
    /// Each unsynced sector will be lost with this chance.
    pub fn under(recorder: u32, failure: Failure, chance: f64, seed: u64) -> Self {
        let ((report, lost), (_alive, dropped)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            let _ = report.send(match fail(recorder, failure, chance, seed) {
                Err(error) if has_ended(&error) => Ok(0),
                outcome => outcome,
            });
            let _ = dropped.recv();
        });
        Self { lost, _alive }
    }

    /// How many sectors were lost, once it has failed.
    pub fn lost(&self) -> io::Result<Option<u64>> {
        match self.lost.try_recv() {
            Err(TryRecvError::Empty) => Ok(None),
            outcome => outcome.map_err(io::Error::other)?.map(Some),
        }
    }
}

/// An earlier fault may end the recorder first. Its successor then has the disk, which is left alone.
fn has_ended(error: &io::Error) -> bool {
    matches!(error.raw_os_error().map(Errno::from_raw), Some(Errno::ESRCH | Errno::ENOENT))
}

fn fail(recorder: u32, failure: Failure, chance: f64, seed: u64) -> io::Result<u64> {
    let (tracee, mut rng) = (Tracee::attach(recorder)?, StdRng::seed_from_u64(seed));
    let journals = follow(&tracee, failure)?;
    if let Failure::Power { off, .. } = failure {
        thread::sleep(off.saturating_duration_since(Instant::now()));
    }
    tracee.check_stopped()?;
    let lost = journals.into_values().map(|it| it.lose(chance, &mut rng)).sum();
    if let Failure::Fsync = failure {
        tracee.fail_call(Errno::EIO)?;
        tracee.detach()?;
    }
    lost
}

/// Leaves the thread stopped where the failure meets it. Gives its unsynced writes, by inode.
fn follow(tracee: &Tracee, failure: Failure) -> io::Result<HashMap<u64, Unsynced>> {
    let mut journals = HashMap::new();
    loop {
        let (stop, now) = (tracee.await_stop()?, Instant::now());
        let (syncs, runs) = match failure {
            Failure::Fsync => (false, true),
            Failure::Power { stalls, off } => (now < stalls, now < off),
        };
        if let Stop::BeforeWrite { descriptor, .. }
        | Stop::BeforeSync { descriptor }
        | Stop::Synced { descriptor } = stop
            && let Some(inode) = journal_inode(&tracee.file(descriptor))?
        {
            match (stop, journals.entry(inode)) {
                (Stop::BeforeWrite { bytes, .. }, Entry::Occupied(mut journal)) => {
                    Unsynced::note_write(journal.get_mut(), bytes)?
                }
                (Stop::BeforeWrite { bytes, .. }, Entry::Vacant(journal)) => {
                    let file = File::options().read(true).write(true).open(tracee.file(descriptor));
                    journal.insert(Unsynced::new(file?)?).note_write(bytes)?
                }
                (Stop::BeforeSync { .. }, _) if !syncs => return Ok(journals),
                (Stop::Synced { .. }, Entry::Occupied(journal)) => drop(journal.remove()),
                _ => {}
            }
        }
        if !runs {
            return Ok(journals);
        }
        tracee.resume()?;
    }
}

/// None if the link is to another kind of file.
fn journal_inode(link: &Path) -> io::Result<Option<u64>> {
    let target = link.read_link()?;
    let is_journal = ["journal-0", "journal-1"].iter().any(|name| target.ends_with(name));
    is_journal.then(|| Ok(link.metadata()?.ino())).transpose()
}
