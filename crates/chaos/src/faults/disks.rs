//! Faults of a recorder's disk. No disk is swapped while another of its zone has a merge to finish.

use super::Injector;
use crate::Result;
use crate::session::await_some;
use deploy::{Role, api::Action};
use rand::prelude::*;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use std::time::{Duration, Instant};
use std::{fs, slice};

/// A first copy of a disk is this old when it is put back. Later ones are from the swap before.
const AGE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(5);

impl Injector<'_> {
    pub(super) fn swap_disk(&mut self, recorder: usize, for_old: bool) -> Result<()> {
        let node = &self.clients.manifest.nodes[recorder];
        let (names, zone) = (slice::from_ref(&node.name), node.zone.expect("a recorder has one"));
        let disk = self.subject.cluster.data_dir(node).expect("the run is local");
        let (old, leaving) = (self.attic.join(&node.name), self.attic.join("leaving"));
        if let Some(other) = self.merging[zone as usize].take() {
            self.await_remedies()?;
            self.await_serving(&[&other])?;
        }
        fs::create_dir_all(&self.attic)?;
        if for_old && !old.exists() {
            self.subject.order(Action::Hold, names)?;
            dircpy::copy_dir(&disk, &old)?;
            self.subject.order(Action::Restart, names)?;
            self.wait(AGE)?;
        }
        self.subject.order(Action::Hold, names)?;
        fs::rename(&disk, &leaving)?;
        if for_old {
            fs::rename(&old, &disk)?;
        } else if old.exists() {
            fs::remove_dir_all(&old)?;
        }
        fs::rename(&leaving, &old)?;
        self.merging[zone as usize] = Some(node.name.clone());
        self.subject.order(Action::Restart, names)?;
        Ok(())
    }

    /// Makes the recorder's writes fail, and those of each restart, with a limit on file size. A
    /// write that crosses the limit is torn.
    pub(super) fn fill_disk(&mut self, recorder: &String, lasts: Duration) -> Result<()> {
        let room = Some(self.rng.random_range(0..1 << 16));
        let began = Instant::now();
        while began.elapsed() < lasts {
            if let Some(pid) =
                self.subject.pid_of(recorder)?.and_then(|it| Pid::from_raw(it as i32))
            {
                // It may have ended since.
                let _ =
                    prlimit(Some(pid), Resource::Fsize, Rlimit { current: room, maximum: room });
            }
            self.wait(POLL)?;
        }
        self.subject.order(Action::Restart, slice::from_ref(recorder))?;
        Ok(())
    }

    pub(super) fn await_recorders(&mut self) -> Result<()> {
        let recorders = self.clients.manifest.nodes.iter().filter(|it| it.role == Role::Recorder);
        self.await_serving(&recorders.map(|node| node.name.as_str()).collect::<Vec<_>>())?;
        self.merging.fill(None);
        Ok(())
    }

    fn await_serving(&self, recorders: &[&str]) -> Result<()> {
        await_some(&format!("these recorders serve: {}", recorders.join(", ")), || {
            let status = self.clients.program.status()?;
            Ok(recorders.iter().all(|recorder| status.serves(recorder)).then_some(()))
        })
    }
}
