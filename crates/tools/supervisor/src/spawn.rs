//! Starts the supervisor's children, each as `lockstep node KIND FILE`.

use anyhow::ensure;
use clap::ValueEnum;
use deploy::Role;
use nix::sys::personality::{self, Persona};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A controller whose file is this long has over 20 MB of memory, so that huge pages add little to it.
const LARGE_JOB_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, ValueEnum)]
pub enum Kind {
    Controller,
    Medium,
    Feeder,
    Recorder,
    Checker,
    Crosschecker,
    Seconder,
    Cleaner,
    Linker,
}

/// Has this process killed when `parent` ends.
pub fn end_with(parent: Option<i32>) -> anyhow::Result<()> {
    if parent.is_some() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(getppid().map(Pid::as_raw_pid) == parent, "the supervisor has ended");
    }
    Ok(())
}

/// Whatever has started the supervisor may have blocked some, as `perf` does. No hold would then reach a controller.
pub fn hear_signals() -> nix::Result<()> {
    nix::sys::signal::SigSet::all().thread_unblock()
}

/// With a `gate`, the node waits until that has a byte in it. The caller reaps the child.
pub(crate) fn node(role: Role, file: &Path, gate: Option<&io::PipeReader>) -> io::Result<Pid> {
    let kind = match role {
        Role::Controller | Role::Standby => Kind::Controller,
        Role::Medium => Kind::Medium,
        Role::Feeder => Kind::Feeder,
        Role::Recorder => Kind::Recorder,
    };
    let mut command = command(kind, file);
    let stdin = gate.map_or(Ok(Stdio::null()), |gate| gate.try_clone().map(Stdio::from))?;
    command.arg(parent()).args(gate.map(|_| "--wait")).stdin(stdin);
    if role.fires() && file.metadata().is_ok_and(|it| it.len() >= LARGE_JOB_BYTES) {
        tune_malloc(&mut command, HUGE_PAGES);
    } else if role == Role::Recorder {
        tune_malloc(&mut command, RETURN_LARGE_BLOCKS);
    }
    let mut start = || command.spawn();
    let child = if role.fires() { at_fixed_addresses(start) } else { start() }?;
    Ok(Pid::from_child(&child))
}

pub(crate) fn checker(file: &Path) -> io::Result<Child> {
    with_pipes(Kind::Checker, file)
}

pub(crate) fn linker(data: &Path) -> io::Result<Child> {
    with_pipes(Kind::Linker, data)
}

pub(crate) fn with_pipes(kind: Kind, file: &Path) -> io::Result<Child> {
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

/// A large controller touches thousands of small pages at each trigger.
const HUGE_PAGES: &str = "hugetlb=1";
/// Otherwise each thread that has made or judged a volume keeps the most that it ever had.
const RETURN_LARGE_BLOCKS: &str = "mmap_threshold=131072";

/// An older C library ignores the setting, and the user's own settings come later, and so prevail.
fn tune_malloc(command: &mut Command, setting: &str) {
    const SETTINGS: &str = "GLIBC_TUNABLES";
    let own = std::env::var(SETTINGS).map(|it| format!(":{it}")).unwrap_or_default();
    command.env(SETTINGS, format!("glibc.malloc.{setting}{own}"));
}

pub(crate) fn cleaner(dir: &Path) -> io::Result<Child> {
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
