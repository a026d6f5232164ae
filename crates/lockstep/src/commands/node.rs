//! Both ends of starting a node: the supervisor's call, and the process that it makes.

use crate::supervisor::{checker, crosscheck, memory, quarters};
use anyhow::{Context, ensure};
use clap::ValueEnum;
use deploy::stored::read_undecoded;
use deploy::{Opening, Role};
use nix::sys::personality::{self, Persona};
use node::controller;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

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

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    Controller,
    Medium,
    Feeder,
    Recorder,
    Checker,
    Crosschecker,
    Cleaner,
}

pub fn run(Args { kind, file, parent, wait }: Args) -> anyhow::Result<()> {
    end_with(parent)?;
    rustix::thread::set_name(c"lockstep")?;
    let be = || match kind {
        Kind::Controller => load_controller(&file, wait)?.run(),
        Kind::Medium => anyhow::Ok(node::medium::run(load(&file, wait)?.0)?),
        Kind::Feeder => Ok(node::feeder::run(load(&file, wait)?.0)?),
        Kind::Recorder => {
            let (config, opening) = load(&file, wait)?;
            node::fault::watch_code()?;
            match recorder::run(opening.begin_recorder(config), wait) {
                Err(error @ recorder::Error::Faulty(_)) => {
                    node::stderr::say(error.to_string(), std::time::Duration::from_millis(50));
                    node::fault::end(node::fault::Fault::Log)
                }
                outcome => Ok(outcome?),
            }
        }
        Kind::Checker => checker::run(&file),
        Kind::Crosschecker => crosscheck::run(&file),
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

/// A port beside the node's file was made for this plan, so one that does not fit is damaged, and every
/// restart would fail on it. Once it is gone, the supervisor makes new ones. The same goes for the node's files.
fn give_up_port(error: &anyhow::Error, file: &Path) {
    if let Some(deploy::Error::Damaged { path, .. }) = error.downcast_ref()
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
    pass_gate(waits)?;
    Ok((config, deploy::read(&quarters::opening_file(file))?))
}

/// Each channel gets the files from a read of its own, so that no damaged buffer can mislead both.
fn load_controller(file: &Path, waits: bool) -> anyhow::Result<controller::Process> {
    let twice = |file: &Path| anyhow::Ok([read_undecoded(file)?, read_undecoded(file)?]);
    let jobs = twice(file)?;
    pass_gate(waits)?;
    let starts = twice(&quarters::opening_file(file))?;
    let files = [0, 1].map(|it| controller::Files { job: &jobs[it], starts: &starts[it] });
    Ok(controller::Process::load(files)?)
}

/// Where a node begins is known only once the gate has a byte in it, which is left for the other nodes.
fn pass_gate(waits: bool) -> io::Result<()> {
    if waits {
        let stdin = io::stdin();
        let mut gate = [PollFd::new(&stdin, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut gate, None))?;
        if !gate[0].revents().contains(PollFlags::IN) {
            // The supervisor has died, which closes the gate before it ends its children.
            std::process::exit(0);
        }
    }
    Ok(())
}

/// Has this process killed when `parent` ends.
pub fn end_with(parent: Option<i32>) -> anyhow::Result<()> {
    if parent.is_some() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(getppid().map(Pid::as_raw_pid) == parent, "the supervisor has ended");
    }
    Ok(())
}

/// With a `gate`, the node waits until that has a byte in it. The caller reaps the child.
pub fn spawn(role: Role, file: &Path, gate: Option<&io::PipeReader>) -> io::Result<Pid> {
    let kind = match role {
        Role::Controller | Role::Standby => Kind::Controller,
        Role::Medium => Kind::Medium,
        Role::Feeder => Kind::Feeder,
        Role::Recorder => Kind::Recorder,
    };
    let mut command = command(kind, file);
    let stdin = gate.map_or(Ok(Stdio::null()), |gate| gate.try_clone().map(Stdio::from))?;
    command.arg(parent()).args(gate.map(|_| "--wait")).stdin(stdin);
    let mut start = || command.spawn();
    let child = if role.fires() { at_fixed_addresses(start) } else { start() }?;
    Ok(Pid::from_child(&child))
}

pub fn spawn_checker(file: &Path) -> io::Result<Child> {
    spawn_with_pipes(Kind::Checker, file)
}

pub fn spawn_crosschecker(dir: &Path) -> io::Result<Child> {
    spawn_with_pipes(Kind::Crosschecker, dir)
}

fn spawn_with_pipes(kind: Kind, file: &Path) -> io::Result<Child> {
    command(kind, file).arg(parent()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()
}

fn parent() -> String {
    format!("--parent={}", std::process::id())
}

/// Processes whose code lies at the same addresses train the processor's branch predictor for each
/// other. Only for controllers, which have no socket. Where it is refused, they are just slower.
fn at_fixed_addresses<T>(start: impl FnOnce() -> T) -> T {
    let before =
        personality::get().and_then(|it| personality::set(it | Persona::ADDR_NO_RANDOMIZE));
    let started = start();
    if let Ok(before) = before {
        personality::set(before).expect("the thread had this personality a moment ago");
    }
    started
}

pub fn spawn_cleaner(dir: &Path) -> io::Result<Child> {
    command(Kind::Cleaner, dir).stdin(Stdio::piped()).stderr(Stdio::null()).spawn()
}

fn command(kind: Kind, file: &Path) -> Command {
    let mut command = this_binary();
    let kind = kind.to_possible_value().expect("no kind is skipped");
    command.args(["node", kind.get_name()]).arg(file).stdout(Stdio::null());
    command
}

/// `/proc/self/exe` stays the running version when the binary is replaced on disk. A process group
/// of its own keeps the terminal's Ctrl-C from a child, so that the supervisor can end it in order.
pub fn this_binary() -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or_default()).process_group(0);
    command
}
