//! Carries the greetings between hosts, and adds what the state machine has no part in: the replacements, and the
//! checks of signatures.

use super::Host;
use axum::extract::State;
use axum::{Extension, Json, Router, http::StatusCode, routing::post};
use control::host::{Answer, Event, ROUND, Serving, Wait};
use deploy::api::{self, Hello, Invitation, Moves, View, Welcome};
use deploy::share::Job;
use futures_util::future::join_all;
use net::{Endpoint, Sender};
use recorder::api::{FOR_HOSTS, STANDING};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// For a neighbour's answer, and for a recorder's.
const LIMIT: Duration = Duration::from_secs(5);
const RECORDER_LIMIT: Duration = Duration::from_secs(3);

pub fn routes(host: Arc<Host>) -> Router {
    let failed = |error: anyhow::Error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string());
    let begin = async |State(host): State<Arc<Host>>, Json(invitation): Json<Invitation>| {
        host.step(Event::Invitation(invitation.disk));
        Json(host.machine().disk_status())
    };
    let hello = async move |State(host), Extension(Sender(sender)), Json(hello)| {
        welcome(&host, sender, hello).map(Json).map_err(failed)
    };
    let moves =
        async move |State(host), Json(moves)| learn(&host, &moves).map(Json).map_err(failed);
    Router::new()
        .route(api::HELLO, post(hello))
        .route(api::BEGIN, post(begin))
        .route(api::MOVES, post(moves))
        .with_state(host)
}

fn drop_forgery(host: &Host, view: &mut View) {
    view.succession.take_if(|it| it.is_forged(&host.bundle.network, host.bundle.turn()));
}

fn welcome(host: &Arc<Host>, sender: u32, mut hello: Hello) -> anyhow::Result<Welcome> {
    learn(host, &hello.moves)?;
    drop_forgery(host, &mut hello.view);
    host.events.copies.doubt(sender);
    let welcome = host.step(Event::Hello(sender, hello.into()));
    let welcome = *welcome.ok_or_else(|| anyhow::anyhow!("its plan has ended"))??;
    let all = host.instruments().summaries().into_iter();
    let busy = BTreeSet::from_iter(all.filter(|it| it.1.committed.length > 0).map(|it| it.0));
    let begun = host.bundle.begun_zones(|it| busy.contains(&it));
    Ok(Welcome { moves: host.bundle.network.directory.replacements(), begun, ..welcome })
}

/// A host that hears of a new replacement greets its neighbours again, so the old key is soon refused everywhere.
pub fn learn(host: &Arc<Host>, moves: &Moves) -> anyhow::Result<()> {
    let news = host.bundle.network.learn(moves)?;
    for net::Host { name, generation, address, .. } in news.iter().map(|it| &moves[it]) {
        tracing::info!("host {name} has been replaced by generation {generation}, at {address}");
    }
    if !news.is_empty() {
        host.step(Event::PeerReplaced);
    }
    Ok(())
}

pub async fn greet(host: Arc<Host>, neighbour: u32, mut hello: Box<Hello>) -> Event {
    hello.moves = host.bundle.network.directory.replacements();
    let to = api::supervisor(neighbour);
    let mut answer = host.driver.client.post_json(to, api::HELLO, &hello, LIMIT).await;
    // A later machine that answers has started, and says so itself.
    if answer.is_err()
        && !is_gone(&answer)
        && let Some(Ok(client)) = host.bundle.hinted(neighbour).map(|it| net::Client::new(&it))
    {
        answer = client.post_json(to, api::HELLO, &hello, LIMIT).await;
    }
    super::addressing::note_greeting(&host, neighbour, answer.as_ref().err());
    let answer = match answer {
        Ok(mut welcome) => {
            drop_forgery(&host, &mut welcome.view);
            let has_stored_moves = learn(&host, &welcome.moves).is_ok();
            Answer::Welcome(welcome.into(), has_stored_moves)
        }
        Err(_) if !is_gone(&answer) => Answer::Silence,
        Err(error) if error.to_string().contains("retired") => Answer::Retired,
        Err(error) => {
            if error.to_string().contains(net::RELIEVED) {
                note_relief(&host.bundle);
            }
            Answer::Replaced
        }
    };
    Event::Answer(neighbour, answer)
}

pub async fn take_leave(host: Arc<Host>, keeper: (u32, net::Host), hello: Box<Hello>) {
    if is_gone(&greet_stranger(&host, keeper, hello).await) {
        host.step(Event::Replaced);
    }
}

/// For a host that may not be in this one's directory.
pub async fn greet_stranger(
    host: &Host,
    stranger: (u32, net::Host),
    mut hello: Box<Hello>,
) -> Result<Welcome, net::Error> {
    hello.moves = host.bundle.network.directory.replacements();
    let to = api::supervisor(stranger.0);
    let network = deploy::change::reaching(&host.bundle.network, &[stranger].into());
    net::Client::new(&network)?.post_json(to, api::HELLO, &hello, ROUND).await
}

fn is_gone(answer: &Result<Welcome, net::Error>) -> bool {
    matches!(answer, Err(net::Error::Refused { status, .. }) if *status == StatusCode::GONE)
}

/// A host with nothing to run hears no neighbour.
pub fn check_links(host: &Host) -> Event {
    let bundle = &host.bundle;
    let latest = bundle.network.directory.find(bundle.number());
    if latest.as_ref() != Some(bundle.host()) {
        if latest.is_some_and(|it| it.tenure().is_by_repair()) {
            note_relief(bundle);
        }
        return Event::Replaced;
    }
    let (hosts, media) = (bundle.hosts_by_segment(), host.instruments().media());
    if hosts.is_empty() {
        return Event::Silent(host.machine().profile().neighbours.clone());
    }
    let links = media.iter().flat_map(|medium| &medium.silent_ms);
    let silent =
        links.filter(|(_, silence)| silence.is_none_or(|ms| ms >= ROUND.as_millis() as u64));
    Event::Silent(silent.filter_map(|(segment, _)| hosts.get(segment).copied()).collect())
}

pub async fn ask_recorders(host: Arc<Host>) -> Event {
    let zones = host.bundle.share.members.iter().filter_map(|member| match &member.job {
        Job::Recorder { zone, zones, .. } => Some((*zone, zones[zone])),
        _ => None,
    });
    let (zones, client) = (BTreeMap::from_iter(zones), &host.driver.client);
    let answers = join_all(zones.values().flatten().map(|&it| ask_recorder(client, it))).await;
    Event::Recorders(zones.into_keys().zip(answers.as_chunks().0.iter().copied()).collect())
}

async fn ask_recorder(client: &net::Client, recorder: Endpoint) -> Option<Serving> {
    let path = format!("{FOR_HOSTS}{STANDING}");
    let quorum::Standing { disk, is_current, .. } =
        client.get_json(recorder, &path, RECORDER_LIMIT).await.ok()?;
    (is_current && disk.has_served).then_some(Serving { written_off: disk.written_off })
}

pub fn explain(host: &Host, wait: &Wait) -> String {
    let find = |&number: &u32| host.bundle.network.directory.find(number);
    let list = |hosts: &BTreeSet<u32>| {
        let name = |host: net::Host| format!("{} ({})", host.name, host.authority(0));
        Vec::from_iter(hosts.iter().filter_map(find).map(name)).join(", ")
    };
    match wait {
        Wait::Begin => "this disk is empty and no neighbour knows of an earlier one, so its recorders wait for `lockstep begin`, which works only for a new deployment".into(),
        Wait::EmptyDisk(hosts) => format!("this disk is empty, so its recorders wait to hear from {}", list(hosts)),
        Wait::Copy(hosts) => format!("this host's data has been moved or put back, and may be from before a change, so its recorders wait to hear from {}: start each such host, or `replace` it", list(hosts)),
        Wait::Dispute(other) => format!(
            "this host's data has been moved or put back, and host {} has another history, so its recorders wait; one of the two is from a change that was undone",
            find(other).unwrap_or_default().name
        ),
        Wait::ForeignDisk(disk) => format!(
            "this host's other files have not had the change that {} is from, so its recorder waits to hear that the zone's two other disks have not had it either",
            host.bundle.disk_of(disk).display()
        ),
        Wait::MissedChange => "this host has missed the change that gave it recorders, so they wait to hear from the two other hosts of their zone: start any that is down, or `replace --wiped` it".into(),
    }
}

/// For a host that is about to end, since a repair has replaced it.
fn note_relief(bundle: &deploy::HostBundle) {
    if let Err(cause) = bundle.note_relief() {
        tracing::warn!("this machine cannot wait to become a spare: {cause}");
    }
}
