//! Drives the binary as a user would. Waits have a generous limit, which is no claim about speed.
#![allow(dead_code, reason = "each test file uses a part of this")]

use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

const PATIENCE: Duration = Duration::from_secs(60);

/// A temporary directory that commands run in.
pub struct Sandbox(tempfile::TempDir);

impl Sandbox {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// With the passing loop's `model.lus`, `placement.csv` and `inputs.csv`.
    pub fn with_passing_loop() -> Self {
        let sandbox = Self::new();
        let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/passing-loop");
        for name in ["model.lus", "placement.csv", "inputs.csv"] {
            fs::copy(example.join(name), sandbox.path(name)).unwrap();
        }
        sandbox
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// `lockstep` with these arguments, which are split at spaces.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lockstep"));
        command.current_dir(self.0.path()).args(arguments.split_whitespace());
        command
    }

    pub fn output(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// The stdout of a command that must succeed.
    pub fn ok(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.output(arguments);
        assert!(status.success(), "{arguments}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// The stderr of a command that must exit with `code`.
    pub fn stderr(&self, code: i32, arguments: &str) -> String {
        let Output { status, stderr, .. } = self.output(arguments);
        let stderr = String::from_utf8(stderr).unwrap();
        assert_eq!(status.code(), Some(code), "{arguments}: {stderr}");
        stderr
    }

    pub fn spawn(&self, arguments: &str) -> Background {
        Background::spawn(self.command(arguments))
    }

    /// Starts `run` in the directory `run`, and waits until every stream has saved a tick.
    pub fn start(&self, arguments: &str) -> Background {
        let run = self.spawn(&format!("run {arguments} --dir run --seed 1"));
        self.await_saved(1);
        run
    }

    pub fn status(&self) -> Option<Value> {
        serde_json::from_slice(&self.output("status --dir run --json").stdout).ok()
    }

    pub fn await_saved(&self, ticks: u64) {
        eventually(&format!("every stream saves {ticks} ticks"), || {
            let status = self.status()?;
            status["streams"]
                .as_array()?
                .iter()
                .all(|it| it["saved"].as_u64() >= Some(ticks))
                .then_some(())
        });
    }

    /// Sends a signal to one node of this sandbox's run.
    pub fn signal(&self, node: &str, signal: rustix::process::Signal) {
        let pid = eventually(&format!("{node} is up"), || {
            self.status()?["nodes"].as_array()?.iter().find(|it| it["name"] == node)?["pid"]
                .as_i64()
        });
        rustix::process::kill_process(rustix::process::Pid::from_raw(pid as i32).unwrap(), signal)
            .unwrap();
    }
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// A process whose stdout is read line by line. Dropping it kills the process.
pub struct Background {
    pub child: Child,
    lines: Receiver<String>,
}

impl Background {
    pub fn spawn(mut command: Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let (stdout, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), channel());
        thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { child, lines }
    }

    /// `None` once the process has closed its stdout.
    pub fn line(&self) -> Option<String> {
        let line = self.lines.recv_timeout(PATIENCE);
        assert_ne!(line, Err(RecvTimeoutError::Timeout), "gave up waiting for a line");
        line.ok()
    }

    pub fn exit_code(&mut self) -> Option<i32> {
        eventually("the process ends", || self.child.try_wait().unwrap()).code()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
