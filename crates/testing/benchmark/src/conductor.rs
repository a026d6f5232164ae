//! Begins a deployment, and marks the measured time, during which clients may read.

use crate::program::{Process, output};
use crate::record::{Entry, Record, await_multiple};
use crate::trial::{Node, Status, Trial};
use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(120);
/// So that what a change has caused shows in its own row.
const AFTER_A_CHANGE: Duration = Duration::from_secs(2);
const CLIENTS: [&str; 5] = ["export", "verify", "backup", "status", "events"];

#[derive(clap::Args)]
pub struct Load {
    /// How long to measure.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How long to wait first, once every stream has saved a tick.
    #[arg(long, default_value_t = 5, value_name = "SECONDS")]
    warm_up: u64,
    /// Run these commands side by side meanwhile, each again a second after it has ended.
    #[arg(long, value_delimiter = ',', value_parser = CLIENTS)]
    clients: Vec<String>,
    /// After the calm time, make this many changes in turn. Each adds a comment to the model.
    #[arg(long, default_value_t = 0, value_name = "N")]
    changes: usize,
}

pub struct Conductor<'a> {
    trial: &'a Trial,
    record: Record,
    begin_ms: u64,
    /// Whether each client gets a session of its own, as an operator's login does. Linux shares a core
    /// equally among sessions, however many processes each has.
    pub logs_in: bool,
}

impl<'a> Conductor<'a> {
    pub fn begin(trial: &'a Trial) -> Result<Self> {
        let (record, began) = (Record::create(trial, "conductor")?, Instant::now());
        let bundles = trial.dir.join("bundles");
        let mut begin =
            Process::spawn(trial.command("begin").args(["--moved", "--bundles"]).arg(bundles))?;
        while begin.child.try_wait()?.is_none() {
            ensure!(began.elapsed() < PATIENCE, "gave up waiting for every host to be up");
            sleep(Duration::from_millis(50));
        }
        begin.succeed()?;
        let has_begun = |it: &Status| it.streams.iter().all(|it| it.saved > Some(0));
        await_status(trial, "a saved tick in every stream", has_begun)?;
        Ok(Self { trial, record, begin_ms: began.elapsed().as_millis() as u64, logs_in: false })
    }

    /// The measured time goes on until `faults` returns.
    pub fn measure(&self, load: &Load, faults: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        sleep(Duration::from_secs(load.warm_up));
        let from = await_multiple(1_000);
        eprintln!("measuring from {from} to {}, in Unix seconds", from + load.seconds);
        std::thread::scope(|scope| {
            let measuring = Arc::new(());
            let clients = Vec::from_iter(load.clients.iter().map(|verb| {
                let alive = Arc::downgrade(&measuring);
                scope.spawn(move || self.repeat(verb, &alive))
            }));
            sleep(Duration::from_secs(load.seconds) - Duration::from_millis(500));
            (1..=load.changes).try_for_each(|number| self.change(number))?;
            faults(self)?;
            let (setup, to) = (self.trial.setup.clone(), await_multiple(1_000));
            self.record.write([Entry::Window { setup, from, to, begin_ms: self.begin_ms }])?;
            drop(measuring);
            clients.into_iter().try_for_each(|it| it.join().expect("a client's thread panicked"))
        })
    }

    /// The meaning stays, so that one reference judges all ticks. `change` still carries the state, and replaces
    /// every process.
    fn change(&self, number: usize) -> Result<()> {
        let Trial { dir, records, setup, .. } = self.trial;
        let model = fs::read_to_string(dir.join("model.lus"))?;
        fs::write(dir.join("changed.lus"), format!("{model}-- Change {number}.\n"))?;
        let log_path = records.join("+change.log");
        let log = File::options().create(true).append(true).open(&log_path)?;
        let mut command = Command::new(std::path::absolute(dir.join("lockstep"))?);
        command.current_dir(dir).args(["change", "changed.lus", "--bundles=bundles", "--yes"]);
        command.args(&setup.planning).stdin(Stdio::null()).stderr(log);

        self.begin_phase(format!("change {number}"), true)?;
        let began = Instant::now();
        output(&mut command).with_context(|| format!("see {}", log_path.display()))?;
        let ms = began.elapsed().as_millis() as u64;
        self.record.write([Entry::Client { verb: "change".into(), ms, failure: None }])?;
        sleep(AFTER_A_CHANGE);
        Ok(())
    }

    /// Has a spare take a dead host's place. `revive` starts the dead machine, which then becomes a spare.
    pub fn repair(&self, revive: impl FnOnce()) -> Result<()> {
        let (mut command, path) =
            (self.trial.command("repair"), self.trial.records.join("+repair.log"));
        command.arg("--after=1s").arg("--bundles").arg(self.trial.dir.join("bundles"));
        let await_lines = |words: &str, count| {
            let began = Instant::now();
            while fs::read_to_string(&path)?.matches(words).count() < count {
                ensure!(
                    began.elapsed() < PATIENCE,
                    "gave up waiting for the repair: see {}",
                    path.display()
                );
                sleep(Duration::from_millis(50));
            }
            sleep(AFTER_A_CHANGE);
            Ok(())
        };
        self.begin_phase("it is repaired".into(), false)?;
        let _service = Process::spawn(command.stdout(File::create(&path)?))?;
        await_lines("repaired host", 1)?;
        self.begin_phase("it returns as a spare".into(), false)?;
        revive();
        await_lines("is now host", 2)
    }

    fn repeat(&self, verb: &str, alive: &Weak<()>) -> Result<()> {
        while alive.strong_count() > 0 {
            let (mut command, began) = (self.trial.client(verb), Instant::now());
            if verb == "backup" {
                command.arg("--out").arg(self.trial.data.join("+backup"));
            }
            if self.logs_in {
                let client = std::mem::replace(&mut command, Command::new("setsid"));
                command.arg("--wait").arg(client.get_program()).args(client.get_args());
            }
            let failure = output(command.stdout(Stdio::null())).err().map(|it| it.to_string());
            let ms = began.elapsed().as_millis() as u64;
            self.record.write([Entry::Client { verb: verb.into(), ms, failure }])?;
            sleep(Duration::from_secs(1));
        }
        Ok(())
    }

    /// Waits for the next second, which begins a new row of the report.
    pub fn begin_phase(&self, label: String, is_fault: bool) -> Result<()> {
        self.record.write([Entry::Phase { second: await_multiple(1_000), label, is_fault }])
    }

    /// Waits until every node serves, and then gives each controller back to its home.
    pub fn restore(&self) -> Result<()> {
        let serves = |it: &Node| {
            let is_ready = it.role != "standby" || it.ready == Some(true);
            it.up == Some(true) && it.starting.is_none() && is_ready
        };
        await_status(self.trial, "every controller to be back at home", |status| {
            status.nodes.iter().all(serves)
                && output(self.trial.client("switch").arg("--home")).is_ok()
        })
    }
}

fn await_status(trial: &Trial, what: &str, holds: impl Fn(&Status) -> bool) -> Result<()> {
    let began = Instant::now();
    loop {
        let status = trial.status()?;
        if holds(&status) {
            return Ok(());
        }
        ensure!(began.elapsed() < PATIENCE, "gave up waiting for {what}: {}", status.summary);
        sleep(Duration::from_millis(250));
    }
}
