//! Faults that lose writes which were not synced: power cuts and failed fsyncs.

use super::Injector;
use crate::failing_disk::{FailingDisk, Failure};
use crate::record::Event;
use crate::wait::await_some;
use crate::{Error, Result};
use deploy::Role;
use rand::prelude::*;
use std::time::{Duration, Instant};
use std::{fs, io};

/// The longest that the last fsync hangs before the power goes. A receipt that was shown too early
/// reaches the clients in that time.
const LAST_FSYNC: Duration = Duration::from_millis(200);
/// The chances of losing each unsynced sector, of which a fault draws one for all its disks.
const CHANCES: [f64; 6] = [1.0, 1.0, 1.0, 0.5, 0.5, 0.1];
/// How a recorder's message ends after `EIO`.
const EIO: &str = "(os error 5)";

impl Injector<'_> {
    /// Follows the recorders' writes for a time, cuts the power of the run's one host, and starts
    /// the run again.
    pub(super) fn cut_power(&mut self, after: Duration) -> Result<()> {
        self.await_remedies()?;
        let mut recorders = self.subject.nodes()?;
        recorders.retain(|it| it.role == Role::Recorder);
        let stalls = Instant::now() + after;
        let off = stalls + LAST_FSYNC.mul_f64(self.rng.random());
        let pids = Vec::from_iter(recorders.iter().filter_map(|it| it.pid));
        let disks = self.fail_disks(&pids, Failure::Power { stalls, off })?;
        // A trail is never synced, and a new boot would make it void.
        let trails = self.clients.program.dir.join(super::restores::WITNESS);
        for recorder in &recorders {
            match fs::remove_file(trails.join(&recorder.name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed?,
            }
        }
        self.clients.announce(None);
        self.subject.kill()?;
        drop(disks);
        self.resume_run(&[])
    }

    /// Fails the next fsync of each of these recorders, which must then end.
    pub(super) fn fail_fsyncs(&mut self, recorders: &[String]) -> Result<()> {
        self.await_remedies()?;
        self.subject.excuse(Some(&EIO.into()));
        let pids = recorders.iter().map(|it| self.await_pid(it)).collect::<Result<Vec<_>>>()?;
        self.fail_disks(&pids, Failure::Fsync)?;
        recorders.iter().zip(pids).try_for_each(|(name, pid)| {
            await_some(&format!("{name} ends after its failed fsync"), || {
                Ok((self.subject.pid_of(name)? != Some(pid)).then_some(()))
            })
        })
    }

    fn fail_disks(&mut self, recorders: &[u32], failure: Failure) -> Result<Vec<FailingDisk>> {
        let chance = *CHANCES.choose(&mut self.rng).expect("there are some");
        // One draw, so that later draws do not depend on how many recorders happen to run.
        let seeds = u64::from(self.rng.random::<u32>())..;
        let disk = |(&pid, seed)| FailingDisk::under(pid, failure, chance, seed);
        let disks: Vec<_> = recorders.iter().zip(seeds).map(disk).collect();
        for disk in &disks {
            let sectors =
                await_some("a recorder's disk fails", || disk.lost().map_err(Error::Trace))?;
            self.clients.record.note(&Event::LostWrites { sectors })?;
        }
        Ok(disks)
    }
}
