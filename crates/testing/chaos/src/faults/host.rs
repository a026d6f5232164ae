//! Faults of what a host's nodes share: their supervisor, and the files that hold their cells.

use super::Injector;
use crate::Result;
use crate::damaged::Damaged;
use crate::wait::await_some;
use deploy::api::Action;
use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, slice, thread};

impl Injector<'_> {
    /// A controller dies while nothing can restart it.
    pub(super) fn pause_supervisor(&mut self, controller: &str, lasts: Duration) -> Result<()> {
        let (supervisor, victim) = (self.subject.pid(), self.await_pid(controller)?);
        signal(supervisor, Signal::STOP)?;
        // It may have ended since.
        let _ = signal(victim, Signal::KILL);
        thread::sleep(lasts);
        Ok(signal(supervisor, Signal::CONT)?)
    }

    /// Deletes a controller's port, every port, or every file beside them, and kills the controller.
    pub(super) fn delete_ports(&mut self, controller: &String) -> Result<()> {
        self.await_remedies()?;
        let port = self.await_port(controller)?;
        delete_files(&port, self.rng.random_range(0..3), &self.subject.damaged)?;
        self.subject.order(Action::Kill, slice::from_ref(controller))?;
        Ok(())
    }

    /// Kills a driver, or pauses it for a time.
    pub(super) fn hit_driver(&mut self, pause: Option<Duration>) -> Result<()> {
        let clients = self.clients;
        let victim = if clients.driven.has_trains { self.rng.random_range(0..2) } else { 0 };
        let send = |how| clients.with_driver(victim, |pid| signal(pid, how));
        let Some(pause) = pause else { return Ok(send(Signal::KILL)?) };
        send(Signal::STOP)?;
        self.wait(pause)?;
        Ok(send(Signal::CONT)?)
    }

    pub(super) fn await_port(&self, node: &str) -> Result<PathBuf> {
        await_some(&format!("{node} has opened its port"), || {
            Ok(shared_file(self.await_pid(node)?))
        })
    }

    pub(super) fn await_pid(&self, node: &str) -> Result<u32> {
        await_some(&format!("{node} runs"), || self.subject.pid_of(node))
    }
}

/// The folder of the gateways' reports has no cells, and stays.
fn delete_files(port: &Path, reach: usize, damaged: &Damaged) -> io::Result<()> {
    let directory = port.parent().expect("a mapped file has a whole path");
    let files = fs::read_dir(directory)?.map(|file| Ok(file?.path()));
    for file in files.collect::<io::Result<Vec<_>>>()? {
        if [file == port, file.extension() == port.extension(), true][reach] && !file.is_dir() {
            // A node that is just starting will miss it.
            damaged.expect(&format!("{}: No such file", file.display()));
            match fs::remove_file(file) {
                // The supervisor may have noticed the first loss, and cleared the rest away.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed?,
            }
        }
    }
    Ok(())
}

fn signal(pid: u32, signal: Signal) -> io::Result<()> {
    let pid = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(kill_process(pid, signal)?)
}

/// The file that a process has mapped to share its writes, unless it has been deleted.
fn shared_file(pid: u32) -> Option<PathBuf> {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).ok()?;
    let line = maps.lines().find(|line| line.contains(" rw-s "))?;
    Some(PathBuf::from(&line[line.find('/')?..])).filter(|file| file.exists())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_deleted_although_a_gateway_has_made_a_folder_among_them() {
        for (reach, left) in [(0, 3), (1, 2), (2, 1)] {
            let dir = tempfile::tempdir().unwrap();
            fs::create_dir(dir.path().join("modbus")).unwrap();
            for name in ["east.port", "west.port", "hold"] {
                fs::write(dir.path().join(name), "").unwrap();
            }
            let damaged = Damaged::default();
            delete_files(&dir.path().join("east.port"), reach, &damaged).unwrap();
            assert_eq!(fs::read_dir(&dir).unwrap().count(), left);
            let missed = format!("error: east: {}/hold: No such file", dir.path().display());
            assert_eq!(damaged.explains(&missed), reach == 2);
        }
    }
}
