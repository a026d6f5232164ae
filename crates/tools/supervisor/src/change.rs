//! A host's side of [`deploy::change`].

use super::events::copy_to;
use super::{Footing, Host, Relief};
use anyhow::{Context, Result, ensure};
use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router, http::StatusCode};
use deploy::change::{
    self, Arrival, DISPLACED, Files, LEASE, MAX_STEP_BYTES, NOT_DECIDED, Step, Succession,
};
use deploy::{Disk, HostBundle, api};
use node::hold::Lease;
use quorum::{Epoch, Setback};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use volumes::{Shelf, Volume};

/// Nodes that were started ahead end if nothing is heard of their plan for this long.
const STAGE_LEASE: Duration = Duration::from_secs(60);
/// Longer than between two attempts at a change, through which a new driver's watch must last.
const LINGER: Duration = Duration::from_secs(15);
/// Between two looks at what the host's recorders have decided.
const LOOK: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(10);

/// What a host knows of the plan after its own. No other lock is taken before one of these.
#[derive(Default)]
pub struct Prospect {
    next: Mutex<Next>,
    leases: Mutex<Leases>,
    /// The latest that it has heard of.
    decided: Mutex<Option<Succession>>,
    news: Notify,
    /// Of a deployment's host. Its lock must end with the plan.
    pub(super) disk: OnceLock<Weak<Mutex<Disk>>>,
}

#[derive(Default)]
enum Next {
    #[default]
    Unknown,
    /// Its files are in `next/`.
    Staged(HostBundle),
    /// They are in place, and the old plan's nodes have ended.
    Arrived(Successor),
    Taken,
}

/// The plan that has taken over.
pub struct Successor {
    pub bundle: HostBundle,
    /// Whether `change` brought the news, and so brings it to the other hosts too.
    pub is_announced: bool,
}

#[derive(Default)]
struct Leases {
    /// The plan of the one change that has them.
    owner: u64,
    hold: Option<Lease>,
    /// Its end.
    stage: Option<Instant>,
    /// Until when drivers keep the inputs of a plan that was given up.
    lingers: Option<Instant>,
    /// Takes up the room on the disk that the switch will need.
    room: Option<std::fs::File>,
    /// Those of the owner's plan that this host has been told of.
    hosts: api::Moves,
}

#[derive(Debug, thiserror::Error)]
#[error("another change has taken this one's place")]
struct Displaced;

impl Leases {
    /// Gives them to the change that brings this plan, unless another has any.
    fn claim(&mut self, next: u64) -> Result<(), Displaced> {
        if self.owner != next && (self.hold.is_some() || self.stage.is_some()) {
            return Err(Displaced);
        }
        self.owner = next;
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Prospect {
    pub fn hold(&self) -> Option<Lease> {
        lock(&self.leases).hold
    }

    /// The hosts that it knows to be in a plan which is about to be decided on.
    pub fn hosts(&self) -> api::Moves {
        let leases = lock(&self.leases);
        leases.stage.map(|_| leases.hosts.clone()).unwrap_or_default()
    }

    pub fn has_ended(&self) -> bool {
        matches!(*lock(&self.next), Next::Taken)
    }

    pub fn take_successor(&self) -> Option<Successor> {
        let Next::Arrived(successor) = std::mem::replace(&mut *lock(&self.next), Next::Taken)
        else {
            return None;
        };
        Some(successor)
    }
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
        let step = step.ok_or((StatusCode::BAD_REQUEST, "malformed request".into()))?;
        take(&host, step).await.map_err(|error| {
            let status = match () {
                () if error.is::<Setback>() => NOT_DECIDED,
                () if error.is::<Displaced>() => DISPLACED,
                () if matches!(error.downcast_ref(), Some(modbus::Error::Map(_))) => change::UNFIT,
                () => StatusCode::CONFLICT.as_u16(),
            };
            (StatusCode::from_u16(status).expect("it is a status"), format!("{error:#}"))
        })?;
        Ok::<_, (StatusCode, String)>(Json(
            host.succession().map_or(host.bundle.plan(), |it| it.plan),
        ))
    };
    let volume = async |State(host): State<Arc<Host>>, body: Bytes| {
        let read = spawn_blocking(move || {
            volumes::serve(&host.bundle.shelves(), &body).ok_or_else(|| why_no_copy(&host))
        });
        read.await.expect("a read does not panic")
    };
    // A client takes this on one host's word, and for good.
    let succession = async |State(host): State<Arc<Host>>| {
        let mut footing = host.footing.subscribe();
        let footing = footing.wait_for(|&it| it != Footing::Asking).await.ok().map(|it| *it);
        Json(host.succession().filter(|_| footing == Some(Footing::Firm)))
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

async fn take(host: &Arc<Host>, step: Step) -> Result<()> {
    let own = host.clone();
    match step {
        Step::Ask => Ok(()),
        Step::Probe(recorder) => {
            let disk = Some(disk_of(host, &recorder)?).filter(|it| it.exists());
            let probe = move || {
                tempfile::tempfile_in(disk.as_ref().unwrap_or(&own.bundle.data))?.sync_all()
            };
            Ok(spawn_blocking(probe).await??)
        }
        Step::Keep { recorder, volume, floor, sources, next } => {
            let shelf = Shelf::within(&disk_of(host, &recorder)?);
            if let Some(next) = next {
                lock(&host.prospect.leases).claim(next)?;
                ensure!(host.processes().relief.waits(&recorder), "its new {recorder} has ended");
            }
            let keep = move || {
                let (bundle, volume) =
                    (&own.bundle, Volume::check(volume).context("it is damaged")?);
                let sources =
                    change::sources(bundle.shelves(), &bundle.network, &sources).above(floor);
                // Years of history may have to be copied while the old plan runs.
                let head = volume.head();
                let base = head.as_ref().and_then(|head| head.contents.base);
                let mut needed = volume.links().iter().chain(&base);
                let mut fetch =
                    || needed.try_for_each(|&it| shelf.fetch_missing(it, &sources, &mut |_| {}));
                let mend = |()| shelf.mend_pruned(volume.links(), &sources, &mut |_| {});
                if head.is_none() { node::idle::run(|| fetch().and_then(mend))? } else { fetch() }?;
                Ok(shelf.put(&volume)?)
            };
            spawn_blocking(keep).await?
        }
        Step::Stage { turn, next, files, hosts, absent, newly_seated } => {
            host.make_way(turn, next).await?;
            // With no wait between, it has vouched for none of their recorders under a later plan.
            if let Some(disk) = host.prospect.disk.get().and_then(Weak::upgrade) {
                lock(&disk).forget_disks(&newly_seated)?;
            }
            lock(&host.prospect.leases).hosts = hosts;
            for gone in absent.iter().filter_map(|&it| host.bundle.network.directory.find(it)) {
                host.events.note(deploy::events::Fact::Unheard { host: gone.name });
            }
            spawn_blocking(move || own.stage(files, next, &absent)).await??;
            while !host.processes().relief.is_ready() {
                sleep(POLL).await;
            }
            Ok(())
        }
        Step::Bequeath { turn, next, heirs } => {
            host.make_way(turn, next).await?;
            lock(&host.prospect.leases).hosts.clone_from(&heirs);
            // One that is down must not hold up the change.
            let network = change::reaching(&host.bundle.network, &heirs);
            copy_to(host, &network, heirs.into_keys().collect()).await;
            Ok(())
        }
        Step::Hold { plan, next, limit } => {
            let (mut leases, now) = (lock(&host.prospect.leases), Instant::now());
            leases.claim(next)?;
            leases.stage = leases.stage.map(|_| now + STAGE_LEASE);
            let Some(limit) = limit.filter(|_| plan == host.bundle.plan()) else { return Ok(()) };
            let before = leases.hold;
            leases.hold = Some(Lease::new(limit, LEASE, before));
            Ok(host.show_hold(leases.hold, before.is_none_or(|it| it.limit != limit))?)
        }
        Step::Release(next) => Ok(host.end_leases(Some(next))?),
        Step::Connect(port) => {
            let (client, endpoint) = reach_recorder(host, port)?;
            Ok(client.get(endpoint, recorder::END, LEASE).await.map(drop)?)
        }
        Step::Decide { port, succession, eras, tally } => {
            decide(host, port, succession, (eras, tally)).await
        }
        Step::Retire(succession) => {
            host.hear(&succession);
            Ok(())
        }
        Step::Switch(arrival) => {
            host.note_decision(&arrival.succession);
            spawn_blocking(move || own.follow(arrival.succession.clone(), Some(*arrival))).await?
        }
    }
}

fn disk_of(host: &Host, recorder: &str) -> Result<std::path::PathBuf> {
    ensure!(recorder.chars().all(|it| it.is_alphanumeric() || it == '-'), "no such recorder");
    Ok(host.bundle.disk_of(recorder))
}

fn reach_recorder(host: &Host, port: u16) -> Result<(net::Client, net::Endpoint)> {
    let endpoint = net::Endpoint { host: host.bundle.number(), port };
    Ok((net::Client::new(&host.bundle.network)?, endpoint))
}

/// Has one of the host's recorders open the era, and waits for the outcome.
async fn decide(
    host: &Host,
    port: u16,
    succession: Succession,
    (eras, tally): (Vec<Epoch>, u64),
) -> Result<()> {
    let (client, endpoint) = reach_recorder(host, port)?;
    let ending = quorum::Ending { tally, successor: succession.bytes() };
    match client.post_json(endpoint, recorder::END, &(ending, eras), STAGE_LEASE).await {
        // It was never sent.
        Err(net::Error::Unreachable { .. }) => Err::<(), _>(Setback::Interrupted),
        outcome => outcome?,
    }?;
    // `change` is about to say the same, with all that the host needs.
    host.note_decision(&succession);
    Ok(())
}

impl Host {
    /// That of its own plan, or of a later one that it has heard of.
    pub fn succession(&self) -> Option<Succession> {
        lock(&self.prospect.decided).clone().or_else(|| self.bundle.opening.succession.clone())
    }

    /// Returns whether it is news. It may be that of the very plan that the host has switched to.
    fn note_decision(&self, succession: &Succession) -> bool {
        let mut decided = lock(&self.prospect.decided);
        let turn = decided.as_ref().map_or(self.bundle.turn(), |it| it.turn);
        let is_news = succession.is_news(&self.bundle.network, turn);
        if is_news {
            *decided = Some(succession.clone());
        }
        is_news
    }

    /// If a later plan has been decided on, this one saves nothing more, and that one is fetched. Returns
    /// whether it is news.
    pub fn hear(&self, succession: &Succession) -> bool {
        let is_news = self.note_decision(succession);
        if is_news {
            self.processes().end_recorders();
            self.prospect.news.notify_one();
        }
        is_news
    }

    /// Takes the leases for the change that brings the plan `next` after `turn` others. It waits while another
    /// holds the controllers, since that one may be about to be decided.
    async fn make_way(&self, turn: usize, next: u64) -> Result<()> {
        loop {
            {
                let mut leases = lock(&self.prospect.leases);
                ensure!(self.succession().is_none_or(|it| it.turn <= turn), Displaced);
                // One that only slows them is far from that.
                if leases.owner == next || leases.hold.is_none_or(|it| it.limit.to == u64::MAX) {
                    (leases.owner, leases.stage) = (next, Some(Instant::now() + STAGE_LEASE));
                    return Ok(());
                }
            }
            sleep(POLL).await;
        }
    }

    fn stage(&self, files: Files, plan: u64, absent: &BTreeSet<u32>) -> Result<()> {
        let mut next = lock(&self.prospect.next);
        ensure!(!self.processes().is_halted(), "it is stopping");
        ensure!(lock(&self.prospect.leases).owner == plan, Displaced);
        (*next, lock(&self.prospect.leases).room) = (Next::Unknown, None);
        let bundle = self.bundle.stage(files)?;
        bundle.create_disks_without(absent)?;
        let room = self.bundle.reserve_room()?;
        let relief = Relief::new(&bundle)?;
        relief.catalogue()?.map_or(Ok(()), |it| self.watch_ahead(it))?;
        let mut leases = lock(&self.prospect.leases);
        leases.claim(plan)?;
        (leases.stage, leases.room) = (Some(Instant::now() + STAGE_LEASE), Some(room));
        self.processes().relief.replace(relief);
        self.due.notify_one();
        *next = Next::Staged(bundle);
        Ok(())
    }

    /// Ends this plan's nodes, and puts the next one's files in place. What it lacks, it fetches.
    fn follow(&self, succession: Succession, arrival: Option<Arrival>) -> Result<()> {
        let is_staged =
            |next: &Next| matches!(next, Next::Staged(it) if it.plan() == succession.plan);
        let is_done = |next: &Next| matches!(next, Next::Arrived(_) | Next::Taken);
        let next = lock(&self.prospect.next);
        if is_done(&next) || !succession.is_news(&self.bundle.network, self.bundle.turn()) {
            return Ok(());
        }
        let (has_files, is_announced) = (is_staged(&next), arrival.is_some());
        drop(next);
        // An opening that was damaged after the cross-check is fetched instead.
        let (files, arrival) =
            match arrival.filter(|it| has_files && it.opening.digest() == it.digest) {
                Some(arrival) => (None, arrival),
                None => self.bundle.fetch(succession.clone(), has_files, self.bundle.shelves())?,
            };

        let mut next = lock(&self.prospect.next);
        if is_done(&next) {
            return Ok(());
        }
        ensure!(!self.processes().is_halted(), "it is stopping");
        let mut bundle = match std::mem::take(&mut *next) {
            Next::Staged(bundle) if bundle.plan() == succession.plan => bundle,
            _ => {
                self.processes().relief.replace(Relief::default());
                let bundle =
                    self.bundle.stage(files.context("another plan has been staged meanwhile")?)?;
                // It has had no part in the plan, unless its data has since been put back or wiped.
                if arrival.opening.was_absent && self.bundle.has_disks() {
                    bundle.create_disks()?;
                }
                bundle
            }
        };
        lock(&self.prospect.leases).room = None;
        // Any store that such a host still has is no recorder's under either plan.
        let is_unused = arrival.opening.was_absent && !self.bundle.share.has_recorders();
        let ready = if is_unused { Ok(()) } else { bundle.check_peers(succession.turn) };
        // A full disk must not end the host, and the next look tries again.
        if let Err(error) = ready.and_then(|()| bundle.complete(arrival)) {
            *next = Next::Staged(bundle);
            return Err(error.into());
        }
        let (ports, mut processes) = (self.memory().take(), self.processes());
        let controllers = processes.retire();
        processes.relief.retire(controllers, ports);
        drop(processes);
        let outcome =
            deploy::handover::switch(&bundle.data).context("cannot switch to the new plan");
        *next = if outcome.is_ok() {
            Next::Arrived(Successor { bundle, is_announced })
        } else {
            Next::Taken
        };
        self.changed.notify_one();
        outcome
    }

    /// For the controllers, and those that start later. They find a renewal by themselves.
    fn show_hold(&self, lease: Option<Lease>, is_news: bool) -> std::io::Result<()> {
        if let Some(memory) = self.memory().as_ref() {
            node::hold::write(memory.path(), lease)?;
        }
        if is_news {
            self.processes().signal_controllers(node::hold::LOOK);
        }
        Ok(())
    }

    /// This `owner`'s, or else those that have run out, unless the next plan has been decided on.
    fn end_leases(&self, owner: Option<u64>) -> std::io::Result<()> {
        let mut leases = lock(&self.prospect.leases);
        if lock(&self.prospect.decided).is_some() || owner.is_some_and(|it| it != leases.owner) {
            return Ok(());
        }
        if leases.stage.take_if(|until| owner.is_some() || *until <= Instant::now()).is_some() {
            leases.room = None;
            leases.lingers = Some(Instant::now() + LINGER);
            self.processes().relief.replace(Relief::default());
        }
        if leases.lingers.take_if(|until| *until <= Instant::now()).is_some()
            && leases.stage.is_none()
        {
            field::catalogue::Prospect::withdraw(&self.bundle.data)?;
        }
        if leases.hold.take_if(|it| owner.is_some() || it.tick().is_none()).is_some() {
            tracing::warn!("a change was given up");
            self.show_hold(None, true)?;
        }
        Ok(())
    }
}

/// Follows any plan that has been decided on, and lets the controllers go on if `change` falls silent.
pub async fn keep_up(host: Arc<Host>) -> Result<()> {
    let mut warned_of = None;
    loop {
        let _ = timeout(LOOK, host.prospect.news.notified()).await;
        host.bundle.decided().iter().for_each(|succession| _ = host.hear(succession));
        host.end_leases(None)?;
        let Some(succession) = lock(&host.prospect.decided).clone() else { continue };
        if succession.retired.contains(&host.bundle.number()) {
            continue;
        }
        let own = host.clone();
        match spawn_blocking(move || own.follow(succession, None)).await? {
            Err(error) if error.downcast_ref().is_some_and(deploy::Error::is_bad_input) => {
                return Err(error);
            }
            Err(error) if warned_of.replace(error.to_string()) != Some(error.to_string()) => {
                tracing::warn!(
                    "the plan has been changed, and this host cannot follow yet: {error:#}"
                )
            }
            _ => {}
        }
    }
}
