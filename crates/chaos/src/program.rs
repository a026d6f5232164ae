//! The product's own commands, run as a user runs them.

use crate::record::Counts;
use crate::{Error, Result};
use serde::Deserialize;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

pub struct Program {
    pub binary: PathBuf,
    /// A run's directory or a client bundle.
    pub dir: PathBuf,
}

#[derive(Deserialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    streams: Vec<StreamStatus>,
    causes: Vec<Cause>,
}

#[derive(Deserialize)]
struct Cause {
    nodes: Vec<String>,
}

#[derive(Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub pid: Option<u32>,
    starting: Option<String>,
    disk: Option<serde::de::IgnoredAny>,
}

#[derive(Deserialize)]
struct StreamStatus {
    saved: Option<u64>,
}

impl Status {
    pub fn saved(&self) -> Counts {
        self.streams.iter().map(|stream| stream.saved).collect()
    }

    pub fn blames(&self, node: &String) -> bool {
        self.causes.iter().any(|cause| cause.nodes.contains(node))
    }

    /// Whether a recorder answers, and has finished its merge.
    pub fn serves(&self, recorder: &str) -> bool {
        self.nodes
            .iter()
            .any(|it| it.name == recorder && it.disk.is_some() && it.starting.is_none())
    }
}

impl Program {
    pub fn command(&self, name: &str, arguments: &[impl AsRef<str>]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args([name, "--dir"]).arg(&self.dir).args(arguments.iter().map(AsRef::as_ref));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Copies the stdout of a command that should succeed.
    pub fn call(
        &self,
        name: &str,
        arguments: &[impl AsRef<str>],
        out: &mut impl Write,
    ) -> Result<()> {
        let mut child = self.command(name, arguments).spawn()?;
        let copied = io::copy(&mut child.stdout.take().expect("it is piped"), out);
        let Output { status, stderr, .. } = child.wait_with_output()?;
        copied?;
        let message = || format!("{} ({status})", String::from_utf8_lossy(&stderr).trim());
        let failure = || Error::Command { command: name.into(), message: message() };
        status.success().then_some(()).ok_or_else(failure)
    }

    pub fn text(&self, name: &str, arguments: &[&str]) -> Result<String> {
        let mut out = Vec::new();
        self.call(name, arguments, &mut out)?;
        Ok(String::from_utf8_lossy(&out).into())
    }

    pub fn status(&self) -> Result<Status> {
        Ok(serde_json::from_str(&self.text("status", &["--json"])?)?)
    }
}
