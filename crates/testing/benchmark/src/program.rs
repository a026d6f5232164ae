//! The `lockstep` binary that is measured.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, getpid, kill_process};
use signal_hook::low_level::{emulate_default_handler, pipe};
use std::io::Read;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::RwLock;

/// Read while a process starts, and written from SIGTERM on, so that none starts behind the last kill.
static STARTS: RwLock<()> = RwLock::new(());

/// A signal drops no [`Process`], and SIGTERM, unlike Ctrl-C, reaches only this program.
pub fn end_children_at_sigterm() -> Result<()> {
    let (mut signals, writer) = std::io::pipe()?;
    pipe::register(Signal::TERM.as_raw(), writer)?;
    std::thread::spawn(move || {
        signals.read_exact(&mut [0])?;
        let _no_more = STARTS.write();
        let all = procfs::process::all_processes().into_iter().flatten();
        let all = all.filter_map(|it| it.ok()?.stat().ok());
        let children = all.filter(|it| Pid::from_raw(it.ppid) == Some(getpid()));
        for child in children.filter_map(|it| Pid::from_raw(it.pid)) {
            let _ = kill_process(child, Signal::KILL);
        }
        emulate_default_handler(Signal::TERM.as_raw())
    });
    Ok(())
}

/// Runs a command to its end, and returns what it printed.
pub fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{}` failed: {}", verb(command), complaint.trim_end());
    Ok(output.stdout)
}

fn verb(command: &Command) -> String {
    command.get_args().next().unwrap_or_default().display().to_string()
}

/// A process that is killed when this is dropped.
pub struct Process {
    pub child: Child,
    verb: String,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let _starting = STARTS.read();
        let child = command.spawn().with_context(|| format!("cannot start {command:?}"))?;
        Ok(Self { child, verb: verb(command) })
    }

    pub fn piped(command: &mut Command) -> Result<(Self, ChildStdout)> {
        let mut process = Self::spawn(command.stdout(Stdio::piped()))?;
        let stdout = process.child.stdout.take().expect("it was piped");
        Ok((process, stdout))
    }

    pub fn succeed(mut self) -> Result<()> {
        let status = self.child.wait()?;
        ensure!(status.success(), "`{}` ended with {status}", self.verb);
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
