//! Starts the host again on the binary that the operator has installed, when `lockstep upgrade` asks for that.
//!
//! No request names a file or carries code. The binary is the one at the path by which this process was started.

use super::{Host, greetings};
use anyhow::{Context, Result, bail, ensure};
use axum::extract::State;
use axum::{Extension, Json, Router, http::StatusCode, routing::get};
use control::host::Event;
use deploy::events::Command as Order;
use deploy::upgrade::{Build, Builds, ROUTE, Restart};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;

/// For the installed binary to say which build it is.
const PROBE: Duration = Duration::from_secs(20);
const MAX_ANSWER: u64 = 4096;

pub(crate) fn routes(host: Arc<Host>) -> Router {
    let refusal = |error: anyhow::Error| (StatusCode::CONFLICT, format!("{error:#}"));
    let builds = async move || {
        let builds = |installed| Json(Builds { running: Build::running().clone(), installed });
        probe().await.map(builds).map_err(refusal)
    };
    let order =
        async move |State(host), operator: Extension<net::Operator>, Json(order): Json<Restart>| {
            if order.is_stop {
                operator.may_give("stop", "upgrade with a stop")?;
            }
            axum::response::Result::<_>::Ok(Json(
                restart(&host, &operator, order).await.map_err(refusal)?,
            ))
        };
    Router::new().route(ROUTE, get(builds).post(order)).with_state(host)
}

/// As it was given to the kernel, so a symbolic link that now leads elsewhere is followed.
fn installed_path() -> PathBuf {
    let path = Path::new(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()));
    std::path::absolute(path).unwrap_or_else(|_| path.into())
}

/// Asks the installed binary which build it is, which also shows that it runs on this machine.
async fn probe() -> Result<Build> {
    let path = installed_path();
    let ask = async {
        let mut command = Command::new(&path);
        command.args(["version", "--json"]).stdin(Stdio::null()).stderr(Stdio::null());
        let mut child = command.stdout(Stdio::piped()).spawn()?;
        // The table of processes reaps every child, so no bare process id is kept.
        let process = pidfd_open(Pid::from_child(&child), PidfdFlags::empty());
        let output = Receiver::from_owned_fd(child.stdout.take().expect("it has a pipe").into())?;
        let (mut output, mut answer) = (output.take(MAX_ANSWER), Vec::new());
        let read = tokio::time::timeout(PROBE, output.read_to_end(&mut answer)).await;
        let _ = process.map(|it| pidfd_send_signal(it, Signal::KILL));
        read.context("it does not answer")??;
        serde_json::from_slice(&answer).ok().context(
            "it does not say its protocol, so it is damaged, or of a release with an earlier protocol",
        )
    };
    ask.await.with_context(|| format!("the installed binary {} cannot be used", path.display()))
}

async fn restart(
    host: &Arc<Host>,
    operator: &net::Operator,
    Restart { build, is_stop }: Restart,
) -> Result<()> {
    ensure!(!host.bundle.is_local(), "a run on one machine is upgraded by `stop` and `run`");
    if build == *Build::running() {
        return Ok(());
    }
    let installed = probe().await?;
    ensure!(installed == build, "its installed binary is now {installed}");
    if !is_stop {
        ensure!(build.protocol == port::PROTOCOL, "it runs protocol {}", port::PROTOCOL);
        check_is_spare(host).await?;
    }
    ensure!(!host.is_changing(), "a change of plan is under way");
    let order = format!("upgrade host {} to {}", host.bundle.host().name, build.version);
    host.events.note(Order::plain(order).by(operator));
    host.upgrade.notify_one();
    Ok(())
}

/// The order may be late, or one of two operators', so the host looks for itself.
async fn check_is_spare(host: &Arc<Host>) -> Result<()> {
    let Event::Recorders(zones) = greetings::ask_recorders(host.clone()).await else {
        unreachable!("the recorders were asked");
    };
    for (zone, seats) in host.bundle.seats() {
        let others = seats.iter().zip(&zones[&zone]).filter(|it| *it.0 != host.bundle.number());
        let serving = others.filter(|(_, answer)| answer.is_some()).count();
        ensure!(serving == 2, "zone {zone} cannot do without its recorder now");
    }
    let reports = host.instruments().health();
    for member in &host.bundle.share.members {
        let deploy::share::Job::Controller { image, .. } = &member.job else { continue };
        let report = reports.iter().find(|it| it.controller == image.controller);
        let summary = report.and_then(|it| it.health.as_ref()).map(|it| it.summary);
        let processes = host.processes();
        let status = processes.find(&member.node.name).map(|it| processes.status(it));
        // An instance that is down or paused still shows its last report.
        let runs = status.is_some_and(|it| it.pid.is_some() && !it.paused);
        if runs && summary.is_some_and(|it| it.running && !it.stands_by) {
            bail!("{} leads there", member.node.name);
        }
    }
    Ok(())
}

impl Host {
    fn is_changing(&self) -> bool {
        let machine = self.machine();
        machine.hold().is_some() || !machine.staged_hosts().is_empty()
    }
}

/// Replaces this process, which has ended its nodes. It keeps its id, so a service manager sees no restart.
pub fn become_installed() -> anyhow::Error {
    let (path, mut arguments) = (installed_path(), std::env::args_os());
    let error =
        Command::new(&path).arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    anyhow::Error::new(error).context(format!("cannot start {}", path.display()))
}
