//! Runs the [`service::Checker`] in a process of its own, at idle priority, and takes in its reports.

use super::Host;
use crate::spawn;
use anyhow::Result;
use deploy::events::{Checking, Fact, Finding, Notice};
use deploy::{Cluster, stored};
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::unix::pipe::Receiver;

/// Before each start. The plan's nodes have started by then.
const PAUSE: Duration = Duration::from_secs(2);
/// No placement can give a controller this name.
const NAME: &str = "+checker";

#[derive(Serialize, Deserialize)]
struct Config {
    dir: PathBuf,
    network: net::Network,
    seat: u8,
}

/// A round's outcome, as [`service::Checker::round`] has it, all findings so far, and the floor.
type Report = (Result<Duration, String>, Vec<Finding>, u64);

/// What they add up to, and when a round last got through.
pub(crate) struct Reports(Mutex<(Checking, Instant)>);

impl Reports {
    pub fn new() -> Self {
        Self((Checking::default(), Instant::now()).into())
    }

    fn lock(&self) -> MutexGuard<'_, (Checking, Instant)> {
        net::lock(&self.0)
    }

    fn new_alarms(&self, findings: &[Finding]) -> Vec<Finding> {
        let known = &self.lock().0.findings;
        let is_new = |found: &&Finding| known.iter().all(|it| it.flaw != found.flaw);
        findings.iter().filter(|it| it.flaw.alarm().is_some()).filter(is_new).cloned().collect()
    }

    fn take(&self, (outcome, findings, floor): Report) {
        let (checking, through) = &mut *self.lock();
        if let Some(time) = outcome.as_ref().ok().and_then(|&ago| Instant::now().checked_sub(ago)) {
            *through = time.max(*through);
        }
        // A process that has yet to read a checkpoint does not know what the last one found.
        if outcome.is_ok() || !findings.is_empty() {
            checking.findings = findings;
        }
        (checking.failure, checking.floor) = (outcome.err(), floor);
    }
}

/// None unless the host has a checker.
pub(crate) fn checking(host: &Host) -> Option<Checking> {
    let (checking, through) = &*host.checker.lock();
    host.bundle.share.first_zone_seat()?;
    Some(Checking { idle: through.elapsed(), ..checking.clone() })
}

/// The process ends when this is dropped, which closes its stdin.
pub(crate) async fn keep_running(host: Arc<Host>, seat: u8) -> Result<()> {
    loop {
        tokio::time::sleep(PAUSE).await;
        let config =
            Config { dir: host.bundle.client_dir(), network: host.bundle.network.clone(), seat };
        let file = host.memory().as_ref().map(|memory| memory.node_file(NAME));
        let written = file.filter(|file| std::fs::write(file, stored::encode(&config)).is_ok());
        let Some(mut child) = written.and_then(|file| spawn::checker(&file).ok()) else {
            host.checker.take((Err("its process cannot be started".into()), Vec::new(), 0));
            continue;
        };
        host.processes().prestart.outlive(&child);
        let stdout = child.stdout.take().expect("it has a pipe");
        let mut lines = BufReader::new(Receiver::from_owned_fd(stdout.into())?).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            let Ok(report) = serde_json::from_str::<Report>(&line) else { continue };
            for Finding { flaw, first_tick: tick, .. } in host.checker.new_alarms(&report.1) {
                host.events.note(Fact::Notice(Notice::Found { flaw, tick }));
            }
            host.checker.take(report);
        }
        host.checker.lock().0.failure.get_or_insert_with(|| "its process has ended".into());
    }
}

/// The process's whole life. It prints each [`Report`] as a line of JSON.
pub fn run(file: &Path) -> Result<()> {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0)
    });
    node::idle::enter();
    check(file).or_else(|error| print(&(Err(format!("{error:#}")), Vec::new(), 0)))
}

fn check(file: &Path) -> Result<()> {
    let Config { dir, network, seat } = deploy::read(file)?;
    let cluster = Cluster::of_host(&dir, network)?;
    let mut checker = service::Checker::new(&cluster, seat)?;
    loop {
        let outcome = checker.round().map_err(|error| error.to_string());
        print(&(outcome, checker.findings(), checker.floor()))?;
        std::thread::sleep(checker.pause());
    }
}

fn print(report: &Report) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(report)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relieved_checker_is_only_as_idle_as_the_one_that_relieves_it() {
        let (reports, seniors) = (Reports::new(), Duration::from_secs(3));
        reports.lock().1 -= 1_000 * seniors;
        reports.take((Ok(seniors), Vec::new(), 0));
        assert!((seniors..100 * seniors).contains(&reports.lock().1.elapsed()));
    }
}
