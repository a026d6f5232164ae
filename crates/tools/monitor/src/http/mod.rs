//! The page and the public API, on loopback or over TLS. `net`'s guard finds out who calls.
//!
//! A request takes a survey unless a fresh one is there, so the cluster is asked nothing while
//! nobody looks, and no more often however many do. Only a status always waits for the next.

mod assets;
mod changes;
mod ending;
mod incidents;
mod listen;
mod past;
mod railway;
mod revocations;
mod site;
mod values;

pub use railway::RailwayConsole;
pub(crate) use site::Site;

use crate::frame::Frame;
use crate::readings::{self, Reading};
use crate::{Diagnosis, Status, Why, map::Map, metrics};
use axum::extract::{Path, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use client::feed::Feed;
use futures_util::stream;
use listen::Listen;
use serde::Serialize;
use site::{Current, Guarded, PERIOD, Sites};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// After which an `EventSource` that was turned away asks again.
const RETRY: Duration = Duration::from_secs(1);

pub struct Console {
    server: net::Server,
    wardens: Arc<net::Wardens>,
    listen: Listen,
    site: Arc<Site>,
    feed: Feed,
}

type Refusal = (StatusCode, String);

impl Console {
    /// Takes the first of `ports` that is free. Port 0 stands for any. With an address, it serves other machines.
    pub fn bind(
        dir: &std::path::Path,
        listen: Option<IpAddr>,
        ports: &[u16],
    ) -> Result<Self, deploy::Error> {
        let feed = Feed::new(dir);
        let site = Arc::new(Site::open(feed.model_blocking()?)?);
        let (listen, wardens) = (Listen(listen), net::Wardens::of(&site.cluster.network));
        Ok(Self {
            server: listen.on_first(&wardens, &site.cluster.network, ports)?,
            wardens,
            listen,
            site,
            feed,
        })
    }

    /// Calls `announce` with the page's address and the token, and again if a new run brings a new
    /// token. Once it is `dismissed`, it takes no more connections, and returns when all who follow values
    /// have been sent their last.
    pub async fn serve(
        self,
        announce: impl Fn(&str, &str),
        dismissed: impl Future,
    ) -> Result<(), deploy::Error> {
        let mut dismissed = std::pin::pin!(dismissed);
        let Self { mut server, mut wardens, listen, mut site, feed } = self;
        let (port, sites) = (server.port(), Arc::new(Sites::new(feed, site.clone())));
        site.ending.follow(&site.cluster, &site.client);
        loop {
            announce(&listen.url(&site.cluster.network, port), site.token());
            let routes = routes(Guarded { sites: sites.clone(), token: Some(site.token().into()) });
            let is_deployment = site.cluster.network.credentials.certificate.is_some();
            drop(site);
            let follow = || {
                if is_deployment {
                    tokio::spawn(sites.clone().inform(wardens.clone(), None));
                }
            };
            // Connections outlive their server, so whoever follows values goes on.
            tokio::select! {
                outcome = revocations::informed(&wardens, follow, server.serve(routes)) => {
                    let address = listen.socket(port);
                    return Ok(outcome.map_err(|cause| net::Error::Listen { address, cause })?);
                }
                () = sites.new_token.notified() => site = sites.last().await,
                _ = &mut dismissed => break,
            }
            wardens = net::Wardens::of(&site.cluster.network);
            server = listen.on_first(&wardens, &site.cluster.network, &[port])?;
        }
        sites.unsent.closed().await;
        Ok(())
    }
}

fn routes(guarded: Guarded) -> Router {
    Router::new()
        .route("/v1/events", get(events))
        .route("/v1/values", get(values::follow))
        .route_layer(middleware::from_fn(invite_retry))
        .route("/v1/signals", get(values::signals))
        .route("/v1/status", get(status))
        .route("/v1/why/{stream}", get(why))
        .route("/v1/map", get(map))
        .route("/v1/frame", get(frame))
        .route("/v1/incidents", get(incidents::page))
        .route("/v1/latest/{node}", get(latest))
        .route("/v1/past/{name}", get(past::changes))
        .route("/v1/inputs/{input}", post(changes::set))
        .route("/v1/nodes/{node}/{action}", post(changes::order))
        .route("/metrics", get(scrape))
        .with_state(guarded)
        .merge(assets::routes(assets::AREA))
}

/// An `EventSource` gives up for good at a 503, but asks again after a stream that has ended.
async fn invite_retry(request: Request, next: Next) -> Response {
    let accepted = request.headers().get(header::ACCEPT);
    let is_event_source = accepted.is_some_and(|it| it == "text/event-stream");
    let response = next.run(request).await;
    if !is_event_source || response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return response;
    }
    let why = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let event = Event::default().event("unavailable").retry(RETRY);
    let event = Ok::<_, axum::Error>(event.data(String::from_utf8_lossy(&why)));
    ([(header::CONNECTION, "close")], Sse::new(stream::iter([event]))).into_response()
}

fn refusal(error: client::Error) -> Refusal {
    let status = match &error {
        client::Error::Unknown { .. } => StatusCode::NOT_FOUND,
        client::Error::OtherRun => StatusCode::CONFLICT,
        client::Error::Denied(_) => StatusCode::FORBIDDEN,
        client::Error::InDoubt { .. } => StatusCode::GATEWAY_TIMEOUT,
        error if error.is_bad_input() => StatusCode::BAD_REQUEST,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, error.to_string())
}

const JSON: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/json")];

/// For a large answer, which takes several times as long through [`Json`].
fn to_json(answer: &impl Serialize) -> net::Bytes {
    serde_json::to_vec(answer).expect("an answer has only strings as keys").into()
}

async fn status(Current(site): Current) -> Response {
    let survey = site.new_survey().await;
    (JSON, to_json(&Status::of(&Diagnosis::of(&survey)))).into_response()
}

async fn why(Current(site): Current, Path(name): Path<String>) -> Result<Response, Refusal> {
    let stream = client::find_stream(&site.cluster.manifest, &name).map_err(refusal)?;
    let (_, survey) = site.survey().await;
    Ok(Json(Why::of(&Diagnosis::of(&survey), stream)).into_response())
}

async fn map(Current(site): Current) -> Response {
    let map = site.map.get_or_init(|| to_json(&Map::of(&site.cluster, &site.plan_info)));
    (JSON, map.clone()).into_response()
}

async fn scrape(Current(site): Current) -> impl IntoResponse {
    let (_, survey) = site.survey().await;
    let ages_ms = readings::ages_ms(&site, &survey).await;
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::render(survey, ages_ms))
}

/// Values, and when they were read. With that and its own clock, a client can bound their age.
#[derive(Serialize)]
struct Timed<T> {
    /// From the request's arrival to the reading, which may be the earlier.
    read_after_ms: i64,
    #[serde(flatten)]
    values: T,
}

fn timed(asked: Instant, read: Instant, values: impl Serialize) -> Response {
    let read_after_ms = (read - asked).as_millis() as i64 - (asked - read).as_millis() as i64;
    ([(header::CACHE_CONTROL, "no-store")], JSON, to_json(&Timed { read_after_ms, values }))
        .into_response()
}

async fn frame(Current(site): Current) -> Response {
    let asked = Instant::now();
    site.ending.note_page();
    let (_, frame) = site.frame().await;
    // Its survey may be old, but the run has just been seen to be stopped still.
    let is_stopped = frame.verdict.state == crate::diagnosis::State::Stopped;
    timed(asked, if is_stopped { asked } else { frame.read }, &*frame as &Frame)
}

async fn latest(Current(site): Current, Path(name): Path<String>) -> Result<Response, Refusal> {
    #[derive(Serialize)]
    struct Latest {
        values: Vec<Reading>,
    }
    let asked = Instant::now();
    let node = site.cluster.manifest.nodes.iter().position(|node| node.name == name);
    let node = node.ok_or_else(|| (StatusCode::NOT_FOUND, format!("there is no node `{name}`")))?;
    let survey = site.any_survey().await;
    let read = Instant::now();
    let values = readings::of_controller(&site, &survey, node as u32).await;
    Ok(timed(asked, read, Latest { values }))
}

async fn events(State(guarded): State<Guarded>, _: Current) -> impl IntoResponse {
    Sse::new(stream::unfold((guarded, Instant::now()), async |(guarded, due)| {
        tokio::time::sleep_until(due.into()).await;
        let (at, frame) = guarded.current().await.ok()?.frame().await;
        let due = if at.elapsed() < PERIOD { at } else { Instant::now() } + PERIOD;
        Some((Event::default().json_data(&*frame), (guarded, due)))
    }))
}
