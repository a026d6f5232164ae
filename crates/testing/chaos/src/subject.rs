//! The `run` process under test, and orders to its supervisor.

use crate::damaged::Damaged;
use crate::program::{Program, old_zones};
use crate::record::{Event, Record};
use crate::wait::await_some;
use crate::{Error, Result};
use deploy::Cluster;
use deploy::api::{self, Action, HostStatus, NodeStatus, Order};
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

/// All that `run` and its nodes said, with times.
pub const LOG: &str = "run.log";
/// A write past a limit on file size must fail as on a full disk, not raise a signal.
const WRAPPER: &str = r#"trap '' XFSZ; exec "$0" "$@""#;
/// How a write fails under that limit.
const DISK_FULL: &str = "File too large";

/// What a recorder says as it ends, if its disk is of another history or of a forgotten era.
pub fn setting_aside(recorder: &String) -> String {
    format!("{recorder}: it starts again on an empty disk")
}

/// One start of the run. Dropping it kills the run.
pub struct Subject {
    pub cluster: Arc<Cluster>,
    process: Process,
    excused: Excused,
    pub damaged: Arc<Damaged>,
    client: net::Client,
    runtime: tokio::runtime::Runtime,
}

/// Parts of the errors that a fault explains, such as the name of a recorder whose files were changed.
type Excused = Arc<Mutex<Vec<String>>>;

struct Process {
    child: Child,
    log_reader: Option<JoinHandle<Result<Option<String>>>>,
}

impl Subject {
    /// Starts or resumes the run, and returns once its supervisor answers. Errors that contain
    /// one of `excused` are expected.
    pub fn start(
        program: &Program,
        arguments: &[OsString],
        record: &Arc<Record>,
        excused: &[String],
    ) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", WRAPPER]).arg(&program.binary).arg("run").args(arguments);
        command.arg("--dir").arg(&program.dir).arg(format!("--parent={}", std::process::id()));
        let mut child =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        let (said, log) = (child.stderr.take().expect("it is piped"), record.clone());
        let excused = Excused::new(excused.to_vec().into());
        let damaged = Arc::<Damaged>::default();
        let (names, victims) = (excused.clone(), damaged.clone());
        let log_reader =
            Some(thread::spawn(move || transcribe(BufReader::new(said), &log, &names, &victims)));
        let (mut process, runtime) = (Process { child, log_reader }, net::runtime()?);
        let (cluster, client) = await_some("the run answers", || {
            if let Some(status) = process.child.try_wait()? {
                if let Some(refusal) = process.last_words()? {
                    return Err(Error::OldDisks(refusal));
                }
                let log = record.dir.join(LOG);
                let said = std::fs::read_to_string(&log)?;
                let last = said.lines().last().unwrap_or_default().trim();
                let message = format!("{status}; {} ends with: {last}", log.display());
                return Err(Error::Command { command: "run".into(), message });
            }
            let Ok(cluster) = Cluster::open(&program.dir) else { return Ok(None) };
            let client = cluster.client()?;
            let answers = !cluster.is_stopped()
                && runtime.block_on(host(&client)).is_ok_and(|it| it.pid == process.child.id());
            Ok(answers.then_some((Arc::new(cluster), client)))
        })?;
        Ok(Self { cluster, process, excused, damaged, client, runtime })
    }

    pub fn order(&self, action: Action, nodes: &[String]) -> Result<Vec<NodeStatus>> {
        let order = Order { action, nodes: nodes.into(), alias: None };
        let limit = crate::PATIENCE;
        Ok(self.runtime.block_on(self.client.post_json(
            api::supervisor(0),
            api::ORDER,
            &order,
            limit,
        ))?)
    }

    pub fn pid(&self) -> u32 {
        self.process.child.id()
    }

    pub fn nodes(&self) -> Result<Vec<NodeStatus>> {
        Ok(self.runtime.block_on(host(&self.client))?.nodes)
    }

    pub fn pid_of(&self, node: &str) -> Result<Option<u32>> {
        Ok(self.nodes()?.into_iter().find(|it| it.name == node).and_then(|it| it.pid))
    }

    /// The node that leads for a controller.
    pub fn leader(&self, controller: usize) -> Result<usize> {
        Ok(self.runtime.block_on(self.cluster.now_named(controller))?)
    }

    /// Turns to the plan that runs now.
    pub fn reopen(&mut self, program: &Program) -> Result<()> {
        if self.cluster.has_changed() {
            self.cluster = Arc::new(Cluster::open(&program.dir)?);
            self.client = self.cluster.client()?;
        }
        Ok(())
    }

    /// Expects errors that contain this, or none any longer.
    pub fn excuse(&self, part: Option<&String>) {
        let mut excused = net::lock(&self.excused);
        match part {
            Some(part) => excused.push(part.clone()),
            None => excused.clear(),
        }
    }

    /// SIGKILL, which takes every node with it.
    pub fn kill(&mut self) -> Result<()> {
        self.process.child.kill()?;
        self.process.child.wait()?;
        Ok(())
    }

    pub fn stop(&mut self, program: &Program) -> Result<()> {
        program.text("stop", &[])?;
        self.process.child.wait()?;
        self.process.last_words().map(drop)
    }
}

impl Process {
    /// Of a run that has ended: its refusal of old disks, if that is why.
    fn last_words(&mut self) -> Result<Option<String>> {
        self.log_reader.take().map_or(Ok(None), |it| it.join().expect("it does not panic"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

async fn host(client: &net::Client) -> Result<HostStatus, net::Error> {
    client.get_json(api::supervisor(0), api::NODES, api::ORDER_LIMIT).await
}

/// Copies the run's messages to the log, and notes each error that no fault explains. Gives its
/// refusal of old disks, if any.
fn transcribe(
    said: impl BufRead,
    record: &Record,
    excused: &Excused,
    damaged: &Damaged,
) -> Result<Option<String>> {
    let mut refusal = None;
    let mut log = File::options().create(true).append(true).open(record.dir.join(LOG))?;
    for line in said.lines() {
        let (at, message) = (record.now(), line?);
        log.write_all(format!("{:9.3} {message}\n", at as f64 / 1e6).as_bytes())?;
        if message.starts_with("error: the disks of") && old_zones(&message).is_some() {
            refusal = Some(message);
            continue;
        }
        let is_provoked = [DISK_FULL, "the supervisor has ended", "streams stopped early"]
            .into_iter()
            .chain(excused.lock().expect("the injector does not panic").iter().map(String::as_str))
            .any(|cause| message.contains(cause));
        let is_signalled = message.contains("ended by signal") && !message.contains("signal 9");
        let is_false_alarm =
            [" found that ", "because it hung"].iter().any(|it| message.contains(it));
        if damaged.explains(&message) {
            continue;
        }
        if is_signalled
            || is_false_alarm
            || message.contains("panicked")
            || message.starts_with("error") && !is_provoked
        {
            record.note(&Event::Crash { at, message })?;
        }
    }
    Ok(refusal)
}
