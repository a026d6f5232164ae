//! Faults of a recorder's disk. No disk is harmed while another of its zone has a merge to finish.

use super::Injector;
use crate::Result;
use crate::record::Event;
use crate::subject::{Subject, setting_aside};
use crate::wait::await_some;
use deploy::{Role, api::Action};
use dircpy::CopyBuilder;
use rand::prelude::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, slice};

/// A first copy of a disk is this old when it is put back. Later ones are from the swap before.
const AGE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(5);
/// Within a recorder's `data_dir`, and those of its files that always have the same name.
const STORE: &str = "store";
const FILES: [&str; 4] = ["identity", "journal-0", "journal-1", "checkpoint"];

struct Disk<'a> {
    name: &'a String,
    path: PathBuf,
    /// Where an earlier copy is kept.
    old: PathBuf,
}

impl<'a> Injector<'a> {
    pub(super) fn swap_disk(&mut self, recorder: usize, for_old: bool) -> Result<()> {
        let Disk { name, path: disk, old } = self.claim_disk(recorder, for_old)?;
        let (names, leaving) = (slice::from_ref(name), self.attic.join("leaving"));
        self.subject.order(Action::Hold, names)?;
        fs::rename(&disk, &leaving)?;
        if for_old {
            self.subject.excuse(Some(&setting_aside(name)));
            fs::rename(&old, &disk)?;
        } else if old.exists() {
            fs::remove_dir_all(&old)?;
        }
        fs::rename(&leaving, &old)?;
        self.subject.order(Action::Restart, names)?;
        Ok(())
    }

    /// Deletes a running recorder's store or one of its files, or overwrites them in place with old
    /// ones. The recorder has to notice, and end.
    pub(super) fn tamper(&mut self, recorder: usize, with_old: bool) -> Result<()> {
        let Disk { name, path, old } = self.claim_disk(recorder, with_old)?;
        // A recorder that is still starting may not have opened its files yet.
        self.await_remedies()?;
        self.await_serving(&[name])?;
        let (before, store) = (self.subject.pid_of(name)?, path.join(STORE));
        self.subject.excuse(Some(name));
        let file = self.rng.random_bool(0.5).then(|| FILES.choose(&mut self.rng)).flatten();
        // Its next start must not meet a change that is only half made.
        let takes_time = with_old || file.is_none();
        if takes_time {
            self.subject.order(Action::Pause, slice::from_ref(name))?;
        }
        match (with_old, file) {
            (true, Some(file)) => drop(fs::copy(old.join(STORE).join(file), store.join(file))?),
            (true, None) => CopyBuilder::new(old.join(STORE), store).overwrite(true).run()?,
            (false, Some(file)) => fs::remove_file(store.join(file))?,
            (false, None) => fs::remove_dir_all(store)?,
        }
        if takes_time {
            self.subject.order(Action::Resume, slice::from_ref(name))?;
        }
        await_some(&format!("{name} notices the change to its {}", file.unwrap_or(&STORE)), || {
            Ok((self.subject.pid_of(name)? != before).then_some(()))
        })
    }

    /// While a recorder is down, gives its store some files of an earlier copy, which may be from
    /// before it was last emptied, or else damages a file that every start reads.
    pub(super) fn spoil(&mut self, recorder: usize, with_old: bool) -> Result<()> {
        let Disk { name, path, old } = self.claim_disk(recorder, with_old)?;
        self.await_remedies()?;
        self.await_serving(&[name])?;
        self.subject.excuse(Some(name));
        self.subject.order(Action::Hold, slice::from_ref(name))?;
        let store = path.join(STORE);
        if with_old {
            // Each file has a bit of one draw, so that later draws do not depend on their number.
            let chosen: u64 = self.rng.random();
            let mut files = fs::read_dir(old.join(STORE))?.collect::<io::Result<Vec<_>>>()?;
            files.sort_by_key(|file| file.file_name());
            for (_, file) in (0..64).zip(files).filter(|(bit, _)| chosen >> bit & 1 == 1) {
                fs::copy(file.path(), store.join(file.file_name()))?;
            }
        } else {
            let file = FILES[..3].choose(&mut self.rng).expect("there are three");
            damage(&store.join(file), self.rng.random(), self.rng.random())?;
        }
        self.subject.order(Action::Restart, slice::from_ref(name))?;
        Ok(())
    }

    /// Puts back old copies of two or three of a zone's disks, and at times restarts its
    /// controllers too. If the zone refuses them, it gets the true ones again.
    pub(super) fn roll_back_zone(&mut self, seats: &[usize]) -> Result<()> {
        self.await_remedies()?;
        self.await_recorders()?;
        let nodes = &self.clients.manifest.nodes;
        let names: Vec<_> = seats.iter().map(|&seat| nodes[seat].name.clone()).collect();
        let chosen = &seats[..self.rng.random_range(2..=seats.len())];
        let disks: Vec<_> = chosen.iter().map(|&seat| self.disk(seat)).collect();
        let shelf = self.attic.join("zone");
        let exchange = |subject: &Subject| -> Result<()> {
            subject.order(Action::Hold, &names)?;
            for Disk { name, path, .. } in &disks {
                renameat_with(CWD, path, CWD, shelf.join(name), RenameFlags::EXCHANGE)
                    .map_err(io::Error::from)?;
            }
            Ok(())
        };
        self.subject.order(Action::Hold, &names)?;
        disks.iter().try_for_each(|disk| dircpy::copy_dir(&disk.path, shelf.join(disk.name)))?;
        self.subject.order(Action::Restart, &names)?;
        self.await_recorders()?;
        self.wait(AGE)?;

        exchange(&self.subject)?;
        if self.rng.random() {
            let zone = nodes[seats[0]].zone;
            let own = nodes.iter().filter(|it| it.role == Role::Controller && it.zone == zone);
            self.subject.order(Action::Kill, &Vec::from_iter(own.map(|it| it.name.clone())))?;
        }
        self.subject.order(Action::Restart, &names)?;
        let refused = self.await_verdict(self.clients.program, &[], &names.join(", "))?.is_some();
        self.clients.record.note(&Event::Rollback { refused })?;
        if refused {
            self.wait(AGE)?;
            exchange(&self.subject)?;
            self.subject.order(Action::Restart, &names)?;
        }
        self.await_recorders()?;
        Ok(fs::remove_dir_all(shelf)?)
    }

    /// Waits until the zone can spare this disk, and sees that it has an old copy if it needs one.
    fn claim_disk(&mut self, recorder: usize, needs_copy: bool) -> Result<Disk<'a>> {
        let zone = self.clients.manifest.nodes[recorder].zone.expect("a recorder has one");
        let disk = self.disk(recorder);
        if let Some(other) = self.merging[zone as usize].replace(disk.name.clone()) {
            self.await_remedies()?;
            self.await_serving(&[&other])?;
        }
        fs::create_dir_all(&self.attic)?;
        if needs_copy && !disk.old.exists() {
            self.subject.order(Action::Hold, slice::from_ref(disk.name))?;
            dircpy::copy_dir(&disk.path, &disk.old)?;
            self.subject.order(Action::Restart, slice::from_ref(disk.name))?;
            self.wait(AGE)?;
        }
        Ok(disk)
    }

    fn disk(&self, recorder: usize) -> Disk<'a> {
        let node = &self.clients.manifest.nodes[recorder];
        let path = self.subject.cluster.data_dir(node).expect("the run is local");
        Disk { name: &node.name, path, old: self.attic.join(&node.name) }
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
        self.subject.excuse(None);
        Ok(())
    }

    fn await_serving(&self, recorders: &[&str]) -> Result<()> {
        await_some(&format!("these recorders serve: {}", recorders.join(", ")), || {
            let status = self.clients.program.status()?;
            Ok(recorders.iter().all(|recorder| status.serves(recorder)).then_some(()))
        })
        .inspect_err(|_| self.clients.program.describe_stall(self.clients.record))
    }
}

/// Cuts a file short, or flips a bit, at `place` from 0 to 1 among its bytes that are not zero.
fn damage(file: &Path, place: f64, cuts: bool) -> io::Result<()> {
    let mut bytes = fs::read(file)?;
    let written = (0..bytes.len()).filter(|&at| bytes[at] != 0);
    let Some(at) = written.clone().nth((place * written.count() as f64) as usize) else {
        return Ok(());
    };
    match cuts {
        true => bytes.truncate(at),
        false => bytes[at] ^= 1,
    }
    fs::write(file, bytes)
}
