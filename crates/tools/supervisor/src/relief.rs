//! A host's part in a repair: it agrees to one, and if it is relieved by one, it waits for a [post](deploy::post).

use super::upgrade::{Bequest, become_installed};
use super::{Host, change, greetings};
use axum::body::Body;
use axum::extract::{Path as Tail, State};
use axum::{Json, Router, http::StatusCode, routing::post};
use deploy::HostBundle;
use deploy::api::{self, Moves};
use deploy::change::MAX_STEP_BYTES;
use deploy::share::Job;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use tokio::sync::{Mutex, Notify};

/// What a spare's disk needs beside the history, for a bundle and its recorders' journals.
const ROOM: u64 = 16 << 20;

type Refusal = (StatusCode, String);

fn refusal(cause: impl std::fmt::Display) -> Refusal {
    (StatusCode::CONFLICT, cause.to_string())
}

pub(crate) fn routes(host: Arc<Host>) -> Router {
    let fit = async |State(host): State<Arc<Host>>, Tail(token): Tail<String>, Json(needs)| {
        change::authorize(&host, &token)?;
        let (ports, history): (u16, u64) = needs;
        let bundle = &host.bundle;
        let ports = bundle.share.ports..ports.min(u16::MAX - bundle.host().base_port);
        change::check_ports(bundle, ports).map_err(|it| refusal(format!("it needs {it}")))?;
        let data = bundle.data.clone();
        let probe = tokio::task::spawn_blocking(move || check_disk(&data, history));
        probe.await.map_err(refusal)?.map(Json).map_err(refusal)
    };
    Router::new()
        .route(api::RELIEVE, post(relieve))
        .route(&format!("{}/{{token}}", api::FIT), post(fit))
        .with_state(host)
}

fn check_disk(data: &Path, history: u64) -> anyhow::Result<()> {
    let free = rustix::fs::statvfs(data).map(|it| it.f_bavail.saturating_mul(it.f_frsize))?;
    let [free, needed] = [free, history.saturating_add(ROOM)].map(|it| it >> 20);
    anyhow::ensure!(free >= needed, "it needs {needed} MiB of disk, and has {free}");
    Ok(tempfile::tempfile_in(data)?.sync_all()?)
}

/// The service has asked the recorders too, but may have been held up since.
async fn relieve(
    State(host): State<Arc<Host>>,
    Json(moves): Json<Moves>,
) -> Result<Json<bool>, Refusal> {
    let (bundle, client) = (&host.bundle, &host.driver.client);
    let is_news =
        |it: u32| moves.get(&it).is_some_and(|to| bundle.network.directory.is_news(it, to));
    // A host that is relieved itself has no say.
    for member in bundle.share.members.iter().filter(|_| !is_news(bundle.number())) {
        let Job::Recorder { zone, zones, .. } = &member.job else { continue };
        let seats = zones[zone];
        let Some(seat) = seats.iter().position(|it| is_news(it.host)) else { continue };
        if !deploy::survivors::can_do_without(client, seats, seat).await {
            return Err(refusal(format!("zone {zone} still counts on that host's recorder")));
        }
    }
    greetings::learn(&host, &moves).map_err(refusal)?;
    if moves.contains_key(&bundle.number()) {
        host.step(greetings::check_links(&host));
    }
    Ok(Json(false))
}

/// Serves a relieved machine under the keys of the bundle `first`, with which it was started. Once it has a post, the
/// process starts again as that host, after `flush`. Returns on Ctrl-C or SIGTERM.
pub fn await_post(
    first: &Path,
    relieved: HostBundle,
    listen: Option<IpAddr>,
    flush: fn(),
) -> anyhow::Result<()> {
    let name = &relieved.host().name;
    tracing::info!(
        "`repair` has moved host {name} to another machine, so this one waits for `repair` to make it another host"
    );
    let (_, machine, network) = deploy::post::holder(first)?;
    let listen = listen.unwrap_or(deploy::host::address_to_bind(&machine));
    let (first, credentials) = (first.to_owned(), network.credentials.clone());
    let (known, taken) = (relieved.network.clone(), Arc::new(Notify::new()));
    let (relieved, done) = (Arc::new(Mutex::new(Some(relieved))), taken.clone());

    let learn = async move |Json(moves)| known.learn(&moves).map(|_| Json(true)).map_err(refusal);
    let take = async move |Tail(token): Tail<String>, body: Body| {
        let unwarranted = (StatusCode::FORBIDDEN, "a post needs the authority's warrant".into());
        credentials.allow_change(&token).then_some(()).ok_or(unwarranted)?;
        let bytes = axum::body::to_bytes(body, MAX_STEP_BYTES).await.map_err(refusal)?;
        let files = postcard::from_bytes(&bytes).map_err(refusal)?;
        let mut relieved = relieved.lock().await;
        let bundle = relieved.as_ref().ok_or_else(|| refusal("it has a post already"))?;
        let name = bundle.take_post(&first, files).map_err(refusal)?;
        tracing::info!("this machine is now host {name}");
        *relieved = None;
        done.notify_one();
        Ok::<_, Refusal>(())
    };
    let routes = Router::new()
        .route(api::RELIEVE, post(learn))
        .route(&format!("{}/{{token}}", api::POST), post(take));
    let runtime = net::runtime()?;
    let has_post = runtime.block_on(async {
        let mut interrupts = super::interrupts()?;
        let server = net::Server::bind(&network, SocketAddr::new(listen, machine.base_port))?;
        let answered = async {
            taken.notified().await;
            tokio::time::sleep(super::ANSWERING).await
        };
        tokio::select! {
            biased;
            () = super::interrupted(&mut interrupts) => anyhow::Ok(false),
            served = server.serve(routes) => Ok(served.map(|()| false)?),
            () = answered => Ok(true),
        }
    });
    runtime.shutdown_background();
    if has_post? {
        // Its logbook and its threads are made once in a process, for one host.
        flush();
        return Err(become_installed(&Bequest::default()));
    }
    Ok(())
}
