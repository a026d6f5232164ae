//! The `lockstep` binary that is measured.

use anyhow::{Context, Result, ensure};
use std::process::{Child, ChildStdout, Command, Stdio};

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
