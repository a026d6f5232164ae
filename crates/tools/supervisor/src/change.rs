//! The routes of [`deploy::change`], and the work on files and processes that a change needs of a host.

use super::events::hand_over;
use super::{Host, Prestart, node_files};
use anyhow::{Context, Result, ensure};
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router, http::StatusCode};
use cells::priority::{self, Rank};
use control::RequestId;
use control::host::{Chore, Event, Job, JobFailure, PlanStatus, Stores};
use deploy::change::{self, Arrival, Files, LEASE, MAX_STEP_BYTES, Refusal, Step, Succession};
use deploy::{HostBundle, Role, api, handover};
use net::files::pin;
use net::lock;
use quorum::Setback;
use std::net::{TcpListener, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::spawn_blocking;
use volumes::{Shelf, Volume};

/// For a recorder to say whether its proposal has been decided.
const DECISION_LIMIT: Duration = Duration::from_secs(60);
/// For which the new nodes have the processors to themselves, before the plan's supervisor starts.
const HEAD_START: Duration = Duration::from_millis(80);
const POLL: Duration = Duration::from_millis(10);

/// What the host has of the plan whose files are in `next/`.
#[derive(Default)]
pub struct Staging {
    pub bundle: Mutex<Option<HostBundle>>,
    /// Takes up the room on the disk that the switch will need.
    room: Mutex<Option<std::fs::File>>,
    /// The files that are replaced in the gap. They are freed with the old plan's controllers.
    replaced: Mutex<Vec<std::os::fd::OwnedFd>>,
}

pub fn authorize(host: &Host, token: &str) -> Result<(), (StatusCode, String)> {
    let is_allowed = host.bundle.network.credentials.allow_change(token);
    is_allowed
        .then_some(())
        .ok_or((StatusCode::FORBIDDEN, "a change needs the host's own token".into()))
}

pub fn routes(host: Arc<Host>) -> Router {
    let change = async |State(host): State<Arc<Host>>, Path(token): Path<String>, body: Body| {
        authorize(&host, &token)?;
        let step = axum::body::to_bytes(body, MAX_STEP_BYTES).await.ok();
        let step = step.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        let is_forged = |it: &Succession| it.is_forged(&host.bundle.network, host.bundle.turn());
        let step = step.filter(|it: &Step| !it.succession().is_some_and(is_forged));
        let step = step.ok_or((StatusCode::BAD_REQUEST, "malformed request".into()))?;
        let reply = host.request(step).await.map(|()| host.machine().latest_plan());
        Ok::<_, (StatusCode, String)>(Json(reply))
    };
    let volume = async |State(host): State<Arc<Host>>, body: Bytes| {
        let read = spawn_blocking(move || {
            volumes::serve(&host.bundle.shelves(), &body).ok_or_else(|| why_no_copy(&host))
        });
        read.await.expect("a read does not panic")
    };
    // A client takes this on one host's word, and for good.
    let succession = async |State(host): State<Arc<Host>>| {
        let mut status = host.driver.status.subscribe();
        let status = status.wait_for(|&it| it != PlanStatus::Checking).await.ok().map(|it| *it);
        Json(host.machine().succession().filter(|_| status == Some(PlanStatus::Confirmed)).cloned())
    };
    Router::new()
        .route(&format!("{}/{{token}}", api::CHANGE), post(change))
        .route(api::SUCCESSION, get(succession))
        .route(api::TURN, get(async |State(host): State<Arc<Host>>| Json(host.bundle.turn())))
        .route(volumes::ROUTE, post(volume))
        .route(volumes::PEER_ROUTE, post(volume))
        .with_state(host)
}

/// One who hears that no host has a volume takes it for lost. A disk that cannot be read may well have it.
fn why_no_copy(host: &Host) -> (StatusCode, String) {
    let disks = std::fs::read_dir(host.bundle.data.join(deploy::names::RECORDERS));
    match disks.and_then(|mut disks| disks.next().transpose()) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("its disk cannot be read: {error}"))
        }
        _ => (StatusCode::NOT_FOUND, String::new()),
    }
}

pub async fn serve(host: Arc<Host>, request: RequestId, chore: Chore) {
    host.driver.reply(request, do_chore(host.clone(), chore).await.map_err(refusal));
}

fn refusal(error: anyhow::Error) -> Refusal {
    if let Some(refusal) = error.downcast_ref::<Refusal>() {
        return refusal.clone();
    }
    let cause = format!("{error:#}");
    if error.is::<Setback>() { Refusal::NotDecided(cause) } else { Refusal::Failed(cause) }
}

async fn do_chore(host: Arc<Host>, chore: Chore) -> Result<()> {
    let (client, number) = (&host.driver.client, host.bundle.number());
    match chore {
        Chore::Probe(recorder) => {
            let disk = Some(disk_of(&host, &recorder)?).filter(|it| it.exists());
            let dir = disk.unwrap_or_else(|| host.bundle.data.clone());
            Ok(spawn_blocking(|| tempfile::tempfile_in(dir)?.sync_all()).await??)
        }
        Chore::Keep { recorder, volume, floor, sources, must_wait } => {
            let shelf = Shelf::within(&disk_of(&host, &recorder)?);
            let has_ended = must_wait && !host.processes().prestart.waits(&recorder);
            ensure!(!has_ended, "its new {recorder} has ended");
            spawn_blocking(move || keep(&host.bundle, &shelf, volume, (&sources, floor))).await?
        }
        // A keeper that is down must not hold up the change.
        Chore::CopyEvents(keepers) => {
            let network = change::reaching(&host.bundle.network, &keepers);
            hand_over(&host, network, keepers.into_keys().collect()).await;
            Ok(())
        }
        Chore::Connect(port) => Ok(client
            .get(net::Endpoint { host: number, port }, recorder::END, LEASE)
            .await
            .map(drop)?),
        Chore::Propose { port, succession, eras, tally } => {
            let proposal = (quorum::Ending { tally, successor: succession.bytes() }, eras);
            // On a connection of its own, a recorder that has died shows as never reached.
            let (client, to) =
                (net::Client::new(&host.bundle.network)?, net::Endpoint { host: number, port });
            match client.post_json(to, recorder::END, &proposal, DECISION_LIMIT).await {
                Err(net::Error::Unreachable { .. }) => Err::<(), _>(Setback::Interrupted),
                outcome => outcome?,
            }?;
            host.step(Event::Decided(succession));
            Ok(())
        }
    }
}

fn disk_of(host: &Host, recorder: &str) -> Result<std::path::PathBuf> {
    ensure!(recorder.chars().all(|it| it.is_alphanumeric() || it == '-'), "no such recorder");
    Ok(host.bundle.disk_of(recorder))
}

fn keep(
    bundle: &HostBundle,
    shelf: &Shelf,
    volume: Vec<u8>,
    (sources, floor): (&api::Moves, u64),
) -> Result<()> {
    let volume = Volume::check(volume).context("it is damaged")?;
    let sources = change::sources(bundle.shelves(), &bundle.network, sources).above(floor);
    let head = volume.head();
    let base = head.as_ref().and_then(|head| head.contents.base);
    let mut needed = volume.links().iter().chain(&base);
    let mut fetch = || needed.try_for_each(|&it| shelf.fetch_missing(it, &sources, &mut |_| {}));
    let mend = |()| shelf.mend_pruned(volume.links(), &sources, &mut |_| {});
    // Years of history may have to be copied while the old plan runs.
    if head.is_none() { node::idle::run(|| fetch().and_then(mend))? } else { fetch() }?;
    Ok(shelf.put(&volume)?)
}

async fn in_background<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T, JobFailure> {
    spawn_blocking(work).await.unwrap_or_else(|it| Err(it.into())).map_err(|error| JobFailure {
        is_final: error.downcast_ref().is_some_and(deploy::Error::is_bad_input),
        cause: refusal(error),
    })
}

pub async fn fetch(host: Arc<Host>, succession: Succession, with_files: bool) -> Event {
    let fetch = move || Ok(host.bundle.fetch(succession, !with_files, host.bundle.shelves())?);
    Event::Fetched(in_background(fetch).await.map(|(files, arrival)| (files, arrival.into())))
}

pub async fn run(host: Arc<Host>, job: Job) -> Event {
    let (own, is_ahead) = (host.clone(), matches!(job, Job::Stage { ahead: true, .. }));
    let outcome = in_background(move || {
        ensure!(!own.processes().is_halted(), "it is stopping");
        match job {
            Job::Stage { files, stores, ahead, .. } => own.stage(files, &stores, ahead),
            Job::Prime(arrival) => own.prime(*arrival),
            Job::Switch { arrival, is_primed, needs_peers } => {
                own.switch(*arrival, is_primed, needs_peers)
            }
        }
    });
    let outcome = outcome.await;
    while is_ahead && !host.processes().prestart.is_ready() {
        tokio::time::sleep(POLL).await;
    }
    Event::Done(outcome)
}

/// Those above the running plan's may be another area's, or another program's. A node would find out only once the
/// old plan had ended.
pub fn check_ports(bundle: &HostBundle, ports: std::ops::Range<u16>) -> Result<(), Refusal> {
    ports.map(|port| bundle.socket(port)).try_for_each(|address| {
        let bound = TcpListener::bind(address).and_then(|_| UdpSocket::bind(address));
        bound.map(drop).map_err(|it| {
            Refusal::NoPort(format!("port {}, which it cannot bind: {it}", address.port()))
        })
    })
}

impl Host {
    fn stage(&self, files: Files, stores: &Stores, is_ahead: bool) -> Result<()> {
        let staging = &self.driver.staging;
        *lock(&staging.room) = None;
        let bundle = self.bundle.stage(files)?;
        if is_ahead && !bundle.is_local() {
            check_ports(&bundle, self.bundle.share.ports..bundle.share.ports)?;
        }
        match stores {
            Stores::Without { absent, away } => {
                for gone in absent.iter().filter_map(|&it| self.bundle.network.directory.find(it)) {
                    self.events.note(deploy::events::Fact::Unheard { host: gone.name });
                }
                bundle.create_disks_without(absent, away)?
            }
            Stores::IfNoneIsLost if self.bundle.has_disks() => bundle.create_disks()?,
            _ => {}
        }
        if is_ahead {
            let (room, prestart) = (self.bundle.reserve_room()?, Prestart::new(&bundle)?);
            prestart.catalogue()?.map_or(Ok(()), |it| self.watch_ahead(it))?;
            *lock(&staging.room) = Some(room);
            self.processes().prestart.replace(prestart);
            self.due.notify_one();
        }
        *lock(&staging.bundle) = Some(bundle);
        Ok(())
    }

    pub(super) fn unstage(&self) {
        *lock(&self.driver.staging.room) = None;
        lock(&self.driver.staging.replaced).clear();
        self.processes().prestart.replace(Prestart::default());
    }

    /// The room that is set aside stays so, for the switch and for the plan's start.
    fn prime(&self, arrival: Arrival) -> Result<()> {
        let mut staged = lock(&self.driver.staging.bundle);
        let bundle = staged.as_mut().expect("only a staged plan is primed");
        ensure!(self.processes().prestart.ports().is_some(), "its nodes have ended");
        let next = bundle.data.join(deploy::names::NEXT);
        let dirs = [next.join(deploy::names::CLIENT), next];
        *lock(&self.driver.staging.replaced) = dirs.iter().flat_map(|it| pin(it)).collect();
        self.complete(bundle, arrival)
    }

    /// Writes all that the staged plan lacks, and tells any nodes that wait where they begin.
    fn complete(&self, bundle: &mut HostBundle, arrival: Arrival) -> Result<()> {
        bundle.complete(arrival)?;
        let ports = self.processes().prestart.ports();
        // The plan's start tries again, or makes new files.
        if ports.is_some_and(|ports| node_files::open(&ports, bundle).is_ok()) {
            // No other nodes are staged during this job, so any that still wait have those files.
            self.processes().prestart.note_opening();
        }
        Ok(())
    }

    fn switch(&self, arrival: Arrival, is_primed: bool, needs_peers: bool) -> Result<()> {
        let mut staged = lock(&self.driver.staging.bundle);
        let bundle = staged.as_mut().expect("only a staged plan is switched to");
        if needs_peers {
            bundle.check_peers(arrival.succession.turn)?;
        }
        *lock(&self.driver.staging.room) = None;
        if !is_primed {
            self.complete(bundle, arrival)?;
        } else {
            // Only a plan that was staged ahead has had room set aside for its start.
            lock(&self.driver.staging.replaced).extend(pin(&bundle.data));
        }
        // The old plan's nodes end here, so the host cannot try again.
        self.replace_nodes(bundle)
            .context("cannot switch to the new plan")
            .inspect_err(|error| self.driver.end(Err(anyhow::anyhow!("{error:#}"))))
    }

    /// Each of the next plan's nodes goes on as early as is safe:
    ///
    /// | Nodes | Wait for |
    /// |---|---|
    /// | controllers | nothing. They ask for their logs, and nobody hears that yet. |
    /// | recorders | the old nodes' end, and the durable step, without which a crash would leave the old plan with the new stores |
    /// | all others | the drivers too. A controller that had its log before them would take them for failed. |
    fn replace_nodes(&self, bundle: &HostBundle) -> Result<()> {
        let ports = self.memory().take();
        let mut processes = self.processes();
        let prestart = &mut processes.prestart;
        // A run on one machine may have to move to other sockets, and then starts its nodes afresh.
        let stays = !bundle.is_local() || bundle.share.ports <= self.bundle.share.ports;
        let is_marked = prestart.ports().is_some_and(|it| self.faults.mark(&it).is_ok());
        let catalogue = prestart.catalogue().ok().flatten().map(Vec::from);
        let ready = catalogue.filter(|_| stays && is_marked);
        let Some((catalogue, gates)) = ready.and_then(|it| Some((it, prestart.take_gates()?)))
        else {
            processes.retire(ports);
            drop(processes);
            return Ok(handover::switch(&bundle.data)?);
        };
        std::thread::scope(|scope| {
            let drivers = scope.spawn(|| promptly(|| bundle.open_field(&catalogue)));
            let committed = scope.spawn(|| promptly(|| handover::commit(&bundle.data)));
            promptly(|| {
                processes.retire(ports);
                gates.open(|role| role == Role::Controller);
                processes.end_all();
                drop(processes);
                committed.join().expect("a panic ends the process")?;
                gates.open(|role| role == Role::Recorder);
                // If the drivers cannot be told now, the plan's start tries again.
                let has_drivers = drivers.join().expect("a panic ends the process").is_ok();
                gates.open(|role| matches!(role, Role::Medium | Role::Feeder | Role::Standby));
                has_drivers.then(|| self.processes().prestart.note_drivers());
                anyhow::Ok(())
            })
        })?;
        handover::complete(&bundle.data)?;
        std::thread::sleep(HEAD_START);
        Ok(())
    }
}

/// For work that every stream waits for, on a machine whose idle controllers would otherwise go first.
fn promptly<T>(work: impl FnOnce() -> T) -> T {
    priority::raise(Rank::Service);
    let outcome = work();
    priority::raise(Rank::Ordinary);
    outcome
}
