//! Decides whom to blame when a node has found that it computes wrongly, and keeps a faulty host from leading.
//!
//! A controller's two instances share no cell, but they share their recorders. So each host reports a difference
//! between channels to those recorders' hosts, which tell it if the other instance has had the same.

use super::Host;
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router, http::StatusCode};
use deploy::events::{Command, Fact, Notice, unix_ms};
use deploy::faults::{Difference, Fault, FaultRecord, Found};
use deploy::share::Job;
use deploy::{HostBundle, api};
use futures_util::future::join_all;
use net::lock;
use node::mark::Mark;
use port::NodeId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{JoinSet, spawn_blocking};

/// Long enough for the other instance to take over and come to the same tick.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(500);
const KEPT_DIFFERENCES: usize = 4_096;
/// Between two events that name one recorder as outvoted.
const OUTVOTED_PAUSE: Duration = Duration::from_secs(60 * 60);

pub struct Faults {
    record: Mutex<FaultRecord>,
    /// Whether the disk lags behind. Held from a change to the record until that is stored.
    storing: tokio::sync::Mutex<bool>,
    /// Those that are still being judged. On the disk they count against the host, in case it ends meanwhile.
    open: Mutex<Vec<Found>>,
    /// The latest that any host has reported here.
    differences: Mutex<VecDeque<Difference>>,
    /// By recorder, when an event last named it as outvoted.
    outvoted: Mutex<BTreeMap<String, Instant>>,
}

impl Faults {
    pub fn read(bundle: &HostBundle) -> Self {
        let (storing, open, differences, outvoted) = Default::default();
        Self {
            record: FaultRecord::read(&bundle.data).into(),
            storing,
            open,
            differences,
            outvoted,
        }
    }

    pub fn record(&self) -> MutexGuard<'_, FaultRecord> {
        lock(&self.record)
    }

    fn open(&self) -> MutexGuard<'_, Vec<Found>> {
        lock(&self.open)
    }

    fn for_disk(&self) -> FaultRecord {
        let mut record = self.record().clone();
        self.open().iter().for_each(|found| record.blame_machine(found.clone()));
        record
    }

    /// Tells the controllers whose ports are in this directory, once they look.
    pub fn mark(&self, ports: &std::path::Path) -> std::io::Result<()> {
        Mark::faulty(ports).write(self.record().why_faulty().is_some())
    }

    /// Notes a difference, and says whether the other instance has had it too.
    fn compare(&self, difference: Difference) -> bool {
        let mut all = lock(&self.differences);
        if !all.contains(&difference) {
            all.truncate(KEPT_DIFFERENCES - 1);
            all.push_front(difference);
        }
        all.iter().any(|other| difference.is_matched_by(other))
    }
}

pub fn routes(host: Arc<Host>) -> Router {
    let compare = async |host: State<Arc<Host>>, Json(it)| Json(host.faults.compare(it));
    Router::new()
        .route(api::DIFFERENCE, post(compare))
        .route(api::CLEAR, post(clear))
        .route(api::OUTVOTED, post(note_outvoted))
        .route(&[recorder::api::FOR_HOSTS, api::OUTVOTED].concat(), post(note_outvoted))
        .with_state(host)
}

/// It does not count against the host, since the client's own machine may be the faulty one.
async fn note_outvoted(State(host): State<Arc<Host>>, node: String) -> StatusCode {
    if !host.bundle.recorders().any(|(it, _)| it.name == node) {
        return StatusCode::NOT_FOUND;
    }
    let mut named = lock(&host.faults.outvoted);
    if named.get(&node).is_none_or(|at| at.elapsed() >= OUTVOTED_PAUSE) {
        named.insert(node.clone(), Instant::now());
        host.events.note(Fact::Notice(Notice::Outvoted { node }));
    }
    StatusCode::OK
}

async fn clear(
    State(host): State<Arc<Host>>,
    operator: axum::Extension<net::Operator>,
) -> Result<Json<FaultRecord>, (StatusCode, String)> {
    host.events.take(Command::plain(Command::CLEAR).by(&operator))?;
    let (cleared, stored) = amend(&host, std::mem::take).await;
    stored.map_err(|cause| {
        (StatusCode::INSUFFICIENT_STORAGE, format!("it is cleared only until it restarts: {cause}"))
    })?;
    Ok(Json(cleared))
}

pub async fn keep_judging(
    host: Arc<Host>,
    mut faults: UnboundedReceiver<Found>,
) -> anyhow::Result<()> {
    let mut cases = JoinSet::new();
    cases.spawn(keep_judging_drivers(host.clone()));
    cases.spawn(keep_storing(host.clone()));
    loop {
        tokio::select! {
            Some(found) = faults.recv() => drop(cases.spawn(judge(host.clone(), found))),
            Some(closed) = cases.join_next() => closed?,
        }
    }
}

async fn keep_judging_drivers(host: Arc<Host>) {
    loop {
        let data = host.bundle.data.clone();
        if spawn_blocking(move || field::faults::take_report(&data)).await.unwrap_or(false) {
            let (node, fault) = ("a driver".into(), Fault::ChannelsDiffer);
            judge(host.clone(), Found { time_ms: unix_ms(), node, fault, tick: None }).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// A disk that was full may have room again.
async fn keep_storing(host: Arc<Host>) {
    loop {
        tokio::time::sleep(PAUSE).await;
        let mut lags = host.faults.storing.lock().await;
        if *lags {
            let _ = store(&host, &mut lags).await;
        }
    }
}

async fn judge(host: Arc<Host>, found: Found) {
    host.faults.open().push(found.clone());
    if difference(&host.bundle, &found).is_some() {
        let host = host.clone();
        tokio::spawn(async move { store(&host, &mut *host.faults.storing.lock().await).await });
    }
    let is_software = is_met_by_other_instance(&host, &found).await;
    let blame = |record: &mut FaultRecord| {
        host.faults.open().retain(|it| *it != found);
        if is_software {
            let is_news = record.software.iter().all(|it| it.node != found.node);
            record.blame_software(found.clone());
            return Vec::from_iter(is_news.then_some(Notice::SoftwareSuspected(found)));
        }
        blame_machine(record, found)
    };
    // The notices precede the takeovers that they explain, however slow the disk is.
    let note = |notice| host.events.note(Fact::Notice(notice));
    let ((), stored) = amend(&host, |record| blame(record).into_iter().for_each(note)).await;
    if let Err(cause) = stored {
        tracing::warn!("this host cannot store its faults, and will try again: {cause}");
    }
}

fn blame_machine(record: &mut FaultRecord, found: Found) -> Vec<Notice> {
    let was_faulty = record.why_faulty().is_some();
    record.blame_machine(found.clone());
    let faulty = record.why_faulty().filter(|_| !was_faulty).map(|why| Notice::HostFaulty { why });
    [Notice::MachineFault(found)].into_iter().chain(faulty).collect()
}

/// For the error with which a supervisor ends. If that is a fault, it counts against the host like a node's.
pub fn own_up(host: &Host, error: &anyhow::Error) {
    let Some(&fault) = error.downcast_ref() else { return };
    let found = Found { time_ms: unix_ms(), node: "the supervisor".into(), fault, tick: None };
    let notices = blame_machine(&mut host.faults.record(), found);
    notices.into_iter().for_each(|notice| host.events.note(Fact::Notice(notice)));
    if let Err(cause) = host.faults.for_disk().write(&host.bundle.data) {
        tracing::warn!("this host will forget its supervisor's fault: {cause}");
    }
}

/// Changes the record, has the controllers act on it, and then stores it.
async fn amend<T>(
    host: &Host,
    change: impl FnOnce(&mut FaultRecord) -> T,
) -> (T, anyhow::Result<()>) {
    let mut lags = host.faults.storing.lock().await;
    let outcome = change(&mut host.faults.record());
    // If the ports are gone, new ones get the mark.
    let _ = host.memory().as_ref().map(|memory| host.faults.mark(memory.path()));
    host.processes().signal_controllers(node::hold::LOOK);
    (outcome, store(host, &mut lags).await)
}

async fn store(host: &Host, lags: &mut bool) -> anyhow::Result<()> {
    let (record, data) = (host.faults.for_disk(), host.bundle.data.clone());
    let stored = spawn_blocking(move || record.write(&data)).await?;
    *lags = stored.is_err();
    Ok(stored?)
}

async fn is_met_by_other_instance(host: &Host, found: &Found) -> bool {
    let Some((difference, others)) = difference(&host.bundle, found) else { return false };
    let (client, began) = (net::Client::new(&host.bundle.network).ok(), Instant::now());
    loop {
        let asked = client.iter().flat_map(|client| {
            others.iter().map(|&it| {
                client.post_json::<bool>(
                    api::supervisor(it),
                    api::DIFFERENCE,
                    &difference,
                    2 * PAUSE,
                )
            })
        });
        let asked = Vec::from_iter(asked);
        let is_matched = join_all(asked).await.into_iter().any(|it| it.unwrap_or(false));
        if host.faults.compare(difference) || is_matched {
            return true;
        }
        if began.elapsed() >= PATIENCE {
            return false;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// With the other hosts of the controller's recorders. None for any other fault, or if there is no other instance.
fn difference(bundle: &HostBundle, found: &Found) -> Option<(Difference, BTreeSet<u32>)> {
    let members = &bundle.share.members;
    let member = members.iter().find(|it| it.node.name == found.node)?;
    let (Job::Controller { image, .. }, Fault::ChannelsDiffer) = (&member.job, found.fault) else {
        return None;
    };
    let readers = image.layout.outgoing.iter().filter_map(|cell| cell.peer);
    let recorders = BTreeSet::from_iter(readers.filter(|it| matches!(it, NodeId::Recorder { .. })));
    let peers = bundle.share.peers();
    let peers = peers.filter(|peer| peer.nodes.iter().any(|it| recorders.contains(it)));
    let others = peers.map(|peer| peer.endpoint.host).filter(|&it| it != bundle.number());
    let (plan, controller) = (bundle.plan(), image.controller);
    Some((
        Difference { plan, controller, instance: image.instance()?, tick: found.tick? },
        others.collect(),
    ))
}
