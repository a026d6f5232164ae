//! The process that a supervisor starts for each of its nodes.

use anyhow::Context;
use cells::priority::{self, Rank};
use deploy::Opening;
use deploy::stored::read_undecoded;
use node::controller;
use rustix::event::{PollFd, PollFlags, poll};
use serde::de::DeserializeOwned;
use std::io;
use std::path::{Path, PathBuf};
use supervisor::spawn::{Kind, end_with};
use supervisor::{checker, crosscheck, memory, node_files};

/// Be one node. Only a supervisor calls this.
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    kind: Kind,
    file: PathBuf,
    /// End as soon as this parent process does.
    #[arg(long, value_name = "PID")]
    parent: Option<i32>,
    /// Begin only once stdin has a byte.
    #[arg(long)]
    wait: bool,
}

pub fn run(Args { kind, file, parent, wait }: Args) -> anyhow::Result<()> {
    end_with(parent)?;
    supervisor::spawn::hear_signals()?;
    rustix::thread::set_name(c"lockstep")?;
    abort_at_any_panic();
    let be = || match kind {
        Kind::Controller => {
            let rank = Rank::of_controller(file.metadata().map_or(0, |it| it.len()));
            load_controller(&file, wait)?.run(rank)
        }
        Kind::Medium => anyhow::Ok(node::medium::run_after(deploy::read(&file)?, || {
            pass_gate(wait);
            at(Rank::Medium, ())
        })?),
        Kind::Feeder => {
            node::fault::watch_code()?;
            Ok(node::feeder::run(at(Rank::Service, load(&file, wait)?.0))?)
        }
        Kind::Recorder => {
            node::fault::watch_code()?;
            let (config, opening) = load(&file, wait)?;
            // All of its zone's streams wait for it, and for nothing else that an ordinary priority is left to.
            wait.then(|| priority::raise(Rank::Service));
            match recorder::run(opening.begin_recorder(config), wait) {
                Err(error @ recorder::Error::Faulty(_)) => {
                    node::stderr::say(error.to_string(), std::time::Duration::from_millis(50));
                    node::fault::end(node::fault::Fault::Log)
                }
                outcome => Ok(outcome?),
            }
        }
        Kind::Linker => {
            let credentials = serde_json::from_reader(std::io::stdin().lock())?;
            Ok(node::linker::run(at(Rank::Service, &file), credentials)?)
        }
        Kind::Checker => checker::run(&file),
        Kind::Crosschecker => crosscheck::run(&file),
        Kind::Seconder => supervisor::seconder::run(&file),
        Kind::Cleaner => Ok(memory::remove_when_orphaned(&file)?),
    };
    let outcome = be().inspect_err(|error| give_up_port(error, &file));
    if let Some(&node::Error::Faulty(fault)) =
        outcome.as_ref().err().and_then(|it| it.downcast_ref())
    {
        node::fault::end(fault);
    }
    outcome.with_context(|| file.file_stem().unwrap_or_default().display().to_string())
}

/// As a release does anyway. In any other build, a node would run on without the thread, and with its locks poisoned.
fn abort_at_any_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort()
    }));
}

/// A node gets its priority once it is loaded, so that loading delays no node that is running.
fn at<T>(rank: Rank, loaded: T) -> T {
    priority::raise(rank);
    loaded
}

/// A port beside the node's file was made for this plan, so one that does not fit is damaged, and every
/// restart would fail on it. Once it is gone, the supervisor makes new ones. The same goes for the node's files.
fn give_up_port(error: &anyhow::Error, file: &Path) {
    if let Some(deploy::Error::Damaged { path, .. } | deploy::Error::Format { path, .. }) =
        error.downcast_ref()
        && path.parent().is_some_and(memory::is_ours)
    {
        let _ = std::fs::remove_file(path);
    }
    let cause = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(node::Error::Port(cause)), _) | (_, Some(recorder::Error::Port(cause))) => cause,
        _ => return,
    };
    if let cells::Error::Foreign(port) = cause
        && port.parent() == file.parent()
    {
        let _ = std::fs::remove_file(port);
    }
}

/// A node's configuration, and where it begins.
fn load<T: DeserializeOwned>(file: &Path, waits: bool) -> anyhow::Result<(T, Opening)> {
    let config = deploy::read(file)?;
    pass_gate(waits);
    Ok((config, deploy::read(&node_files::opening_file(file))?))
}

/// Each channel gets the files from a read of its own, so that no damaged buffer can mislead both.
fn load_controller(file: &Path, waits: bool) -> anyhow::Result<controller::Process> {
    let twice = |file: &Path| anyhow::Ok([read_undecoded(file)?, read_undecoded(file)?]);
    let [a, b] = twice(file)?;
    controller::Process::load([&a, &b], || {
        pass_gate(waits);
        twice(&node_files::opening_file(file))
    })
}

/// Where a node begins is known only once the gate has a byte in it, which is left for the other nodes.
fn pass_gate(waits: bool) {
    if waits {
        let stdin = io::stdin();
        let mut gate = [PollFd::new(&stdin, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut gate, None)).expect("a pipe can be polled");
        if !gate[0].revents().contains(PollFlags::IN) {
            // The supervisor has died, which closes the gate before it ends its children.
            std::process::exit(0);
        }
    }
}
