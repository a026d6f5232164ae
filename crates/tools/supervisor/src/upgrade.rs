//! Starts the host again on the binary that the operator has installed, when `lockstep upgrade` asks for that.
//!
//! No request names a file or carries code. The binary is the one at the path by which this process was started.

mod bequest;
mod drivers;

pub use bequest::Bequest;
pub(crate) use drivers::Wired;

use super::Host;
use anyhow::{Context, Result, bail, ensure};
use axum::extract::State;
use axum::{Extension, Json, Router, http::StatusCode, routing::get};
use deploy::events::Command as Order;
use deploy::share::Job;
use deploy::upgrade::{Build, Builds, IN_ANY_PLAN, ROUTE, Restart, UNSERVED, laggard};
use futures_util::future::join_all;
use recorder::api::{FOR_HOSTS, PACKED_STATUS, Phase, Status};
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
/// For a recorder to say whether it serves.
const RECORDER_LIMIT: Duration = Duration::from_secs(3);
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
    let unserved = async move |State(host): State<Arc<Host>>| {
        with_drivers(host, Wired::unserved).await.map(Json).map_err(|it| refusal(it.into()))
    };
    let settle = async |State(host): State<Arc<Host>>, operator: Extension<net::Operator>| {
        operator.may_give("stop", "upgrade with a stop")?;
        with_drivers(host, Wired::settle).await;
        axum::response::Result::<_>::Ok(())
    };
    Router::new()
        .route(ROUTE, get(builds).post(order))
        .route(IN_ANY_PLAN, get(builds))
        .route(UNSERVED, get(unserved).post(settle))
        .with_state(host)
}

/// Such work reads every port of the host.
async fn with_drivers<T: Send + 'static>(host: Arc<Host>, work: fn(&Wired, &Path) -> T) -> T {
    let work = move || work(&host.wired, &host.bundle.data);
    tokio::task::spawn_blocking(work).await.expect("a panic ends the process")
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
        if is_stop {
            with_drivers(host.clone(), Wired::begin_stop_in_place).await;
        }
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
    if is_stop {
        host.wired.begin_stop();
    }
    host.upgrade.notify_one();
    Ok(())
}

/// Each recorder of a zone says for itself whether it serves, and how long its commits take.
async fn check_zone(host: &Host, zone: u32, seats: [net::Endpoint; quorum::SEATS]) -> Result<()> {
    let path = format!("{FOR_HOSTS}{PACKED_STATUS}");
    let ask = async |seat| {
        let status: Status =
            host.driver.client.get_packed(seat, &path, RECORDER_LIMIT).await.ok()?;
        (status.phase == Phase::Serving).then_some(status.disk.commit_ms)
    };
    let commit_ms = join_all(seats.map(ask)).await.try_into().expect("each seat has an answer");
    let slow = laggard(commit_ms, &host.bundle.settings);
    let remains = |&seat: &usize| {
        seats[seat].host != host.bundle.number() && commit_ms[seat].is_some() && slow != Some(seat)
    };
    ensure!(
        (0..seats.len()).filter(remains).count() == 2,
        "zone {zone} cannot do without its recorder now"
    );
    Ok(())
}

/// The order may be late, or one of two operators', so the host looks for itself.
async fn check_is_spare(host: &Arc<Host>) -> Result<()> {
    let zones = host.bundle.share.members.iter().filter_map(|member| match &member.job {
        Job::Recorder { zone, zones, .. } => Some(check_zone(host, *zone, zones[zone])),
        _ => None,
    });
    join_all(zones).await.into_iter().collect::<Result<()>>()?;
    let reports = host.instruments().health();
    for member in &host.bundle.share.members {
        let Job::Controller { image, .. } = &member.job else { continue };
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
pub fn become_installed(bequest: &Bequest) -> anyhow::Error {
    let (path, mut arguments) = (installed_path(), std::env::args_os());
    let mut command = Command::new(&path);
    bequest.leave_to(&mut command);
    let error = command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
    anyhow::Error::new(error).context(format!("cannot start {}", path.display()))
}
