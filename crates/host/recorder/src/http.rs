//! The routes for clients. [`crate::api`] says what they mean.
//!
//! A follow stream makes its next frame only when the last has been sent, so a slow client costs
//! one frame of memory and delays nobody.

use crate::api::{self, Batch, History, Read, Series};
use crate::error::{Error, Result};
use crate::store::Reader;
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use net::Sender;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use volumes::Name;

/// A follow stream that is up to date looks for news after this long for each of its spans, within
/// the two limits. A look costs as much as it has spans, whether or not they have news.
const POLL_PER_SPAN: Duration = Duration::from_micros(12);
const SHORTEST_POLL: Duration = Duration::from_millis(3);
const LONGEST_POLL: Duration = Duration::from_millis(30);
const FRAME_VALUES: usize = 1 << 19;
/// How many large answers are made at once. The others wait, and hold no memory meanwhile.
const DISK_READERS: usize = 2;
/// Unpacked. It is enough for a zone of a million columns.
const MAX_SUMMARY_BYTES: usize = 64 << 20;

#[derive(Clone)]
struct Shared {
    reader: Arc<Reader>,
    turns: Arc<Semaphore>,
    /// The turns to judge a volume: for clients, and for hosts.
    judges: [Arc<Semaphore>; 2],
}

/// Serves one store's history, to clients and to these hosts.
pub fn routes(reader: Arc<Reader>, hosts: BTreeSet<u32>) -> Router {
    let shared = Router::new()
        .route(api::PACKED_STATUS, get(packed_status))
        .route(api::SEAL, post(seal))
        .route(api::REST, post(rest))
        .route(api::JUDGE, post(judge).layer(DefaultBodyLimit::max(MAX_SUMMARY_BYTES)));
    // A checkpoint is as large as the model's state.
    let for_hosts = shared.clone().layer(DefaultBodyLimit::disable());
    let for_hosts = for_hosts.route(api::READ, post(read_for_host));
    let only_hosts = move |Extension(Sender(host)), request: Request, next: Next| {
        let is_known = hosts.contains(&host);
        async move { if is_known { Ok(next.run(request).await) } else { Err(StatusCode::FORBIDDEN) } }
    };
    let turns = || Arc::new(Semaphore::new(DISK_READERS));
    Router::new()
        .nest(api::FOR_HOSTS, for_hosts.route_layer(from_fn(only_hosts)))
        .merge(shared)
        .route(api::STATUS, get(status))
        .route(api::CLOCK, get(clock))
        .route(api::READ, post(read))
        .route(api::FOLLOW, post(follow))
        .layer(DefaultBodyLimit::max(api::MAX_REQUEST_BYTES))
        .with_state(Shared { reader, turns: turns(), judges: [turns(), turns()] })
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Self::BadRequest(_) => StatusCode::BAD_REQUEST,
            Self::Starting(_) => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, self.to_string()).into_response()
    }
}

impl Shared {
    /// Does slow work off the thread that serves every connection.
    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Reader) -> T + Send + 'static,
    ) -> T {
        let (reader, turn) = (self.reader.clone(), self.turns.clone().acquire_owned().await);
        let work = tokio::task::spawn_blocking(move || (work(&reader), drop(turn)).0);
        work.await.expect("a read does not panic")
    }
}

fn parse(body: &[u8]) -> Result<Read> {
    serde_json::from_slice(body)
        .map_err(|error| Error::BadRequest(format!("malformed request: {error}")))
}

async fn status(State(shared): State<Shared>) -> Result<Json<api::Status>> {
    shared.reader.status().map(Json)
}

async fn packed_status(State(shared): State<Shared>) -> Result<net::Packed<api::Status>> {
    shared.reader.status().map(net::Packed)
}

async fn clock(State(shared): State<Shared>) -> Json<i64> {
    Json(shared.reader.clock())
}

async fn read(
    State(shared): State<Shared>,
    headers: header::HeaderMap,
    body: Bytes,
) -> Result<Response> {
    let wants_json = headers.get(header::ACCEPT).is_some_and(|accept| accept == "application/json");
    let answer = shared.in_turn(move |reader| {
        let batch = reader.read(&parse(&body)?)?;
        Ok(match wants_json {
            true => Json(batch).into_response(),
            false => postcard::to_stdvec(&batch).expect("a vector has room").into_response(),
        })
    });
    answer.await
}

/// A host that reads at most this many ticks may be checking a change, for which all streams stand still.
const PROMPT_TICKS: u64 = 100;

/// No one waits for a host's longer replay, and its machine has few datagrams to spare.
async fn read_for_host(State(shared): State<Shared>, body: Bytes) -> Result<Vec<u8>> {
    let answer = shared.in_turn(move |reader| {
        let request = net::unpack(&body, api::MAX_REQUEST_BYTES);
        let request: api::Read = request.map_err(|error| Error::BadRequest(error.to_string()))?;
        let draft = reader.draft(&request, api::MAX_VALUES)?;
        let is_short =
            |it: &api::Span| it.to.is_some_and(|to| to.saturating_sub(it.from) <= PROMPT_TICKS);
        let finish = || Ok(net::Packed(reader.finish(draft)?).bytes());
        match request.spans.iter().all(is_short) {
            true => finish(),
            false => node::idle::run(finish).map_err(Error::Thread)?,
        }
    });
    answer.await
}

/// It takes no turn, since a change waits for it.
async fn rest(State(shared): State<Shared>) -> Result<Vec<u8>> {
    let rest = tokio::task::spawn_blocking(move || shared.reader.rest());
    Ok(rest.await.expect("a read does not panic")?.bytes().into())
}

/// It takes no reader's turn, since a change waits for it.
async fn judge(
    State(shared): State<Shared>,
    host: Option<Extension<Sender>>,
    body: Bytes,
) -> Result<Json<api::Verdict>> {
    let turn = shared.judges[usize::from(host.is_some())].clone().acquire_owned().await;
    let verdict = tokio::task::spawn_blocking(move || {
        let (summary, _turn) = (net::unpack(&body, MAX_SUMMARY_BYTES), turn);
        let summary = summary.map_err(|error| Error::BadRequest(error.to_string()))?;
        let judge = || shared.reader.judge(&summary);
        if host.is_none() {
            return Ok(judge());
        }
        // A peer's memory grows until it has the verdict.
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().name(crate::loan::JUDGE.into());
            let thread = thread.spawn_scoped(scope, judge).map_err(Error::Thread)?;
            Ok(thread.join().expect("a read does not panic"))
        })
    });
    verdict.await.expect("a read does not panic").map(Json)
}

async fn seal(
    State(shared): State<Shared>,
    host: Option<Extension<Sender>>,
    body: Bytes,
) -> Result<Json<Name>> {
    let seal = postcard::from_bytes::<api::Seal>(&body).ok();
    let seal = seal.filter(|it| *it == api::Seal::Plain || host.is_some());
    let seal = seal.ok_or_else(|| Error::BadRequest("malformed request".into()))?;
    let sealed = tokio::task::spawn_blocking(move || shared.reader.seal(seal));
    sealed.await.expect("a seal does not panic").map(Json)
}

#[derive(serde::Deserialize)]
struct Pace {
    #[serde(default)]
    pause_ms: u8,
}

async fn follow(
    State(shared): State<Shared>,
    Query(pace): Query<Pace>,
    body: Bytes,
) -> Result<Body> {
    let request = parse(&body)?;
    shared.reader.draft(&request, 0)?;
    let pause = Duration::from_millis(pace.pause_ms.into());
    let (frames, mut queue) = mpsc::channel(1);
    tokio::spawn(async move {
        if let Err(error) = send_frames(&shared, request, pause, &frames).await {
            // This breaks the connection, so that the client does not take it for the end.
            let _ = frames.send(Err(error)).await;
        }
    });
    Ok(Body::from_stream(futures_util::stream::poll_fn(move |context| queue.poll_recv(context))))
}

/// Gives an input's last values the wall-clock time since they were stored, so that a client can tell that one is late.
fn tell_time_since_stored(batch: &mut Batch, reader: &Reader) {
    const DATED: usize = 64;
    let has_dated_input =
        batch.series.iter().any(|it| it.column.is_input() && !it.times_ms.is_empty());
    if has_dated_input && batch.series.iter().all(|it| it.since_ms.is_empty()) {
        batch.clock = reader.clock();
    }
    let now_ms = net::unix_ms();
    for series in batch.series.iter_mut().filter(|it| it.column.is_input()) {
        let last = &series.times_ms[series.times_ms.len().saturating_sub(DATED)..];
        series.since_ms = last.iter().map(|&it| now_ms.checked_sub(it)?.try_into().ok()).collect();
    }
}

/// Returns when every span is done or the client has gone.
async fn send_frames(
    shared: &Shared,
    mut request: Read,
    pause: Duration,
    frames: &mpsc::Sender<Result<Vec<u8>>>,
) -> Result<()> {
    let send = async |batch: &Batch| frames.send(Ok(api::frame(batch))).await.is_ok();
    // What the client has been told of each span, besides its values.
    let mut told = vec![None; request.spans.len()];
    let mut lacks_pedigree = vec![request.pedigrees; request.spans.len()];
    let mut sent = Instant::now();
    let poll = (POLL_PER_SPAN * request.spans.len() as u32).clamp(SHORTEST_POLL, LONGEST_POLL);
    let _follows = (pause <= LONGEST_POLL).then(|| shared.reader.followers.clone());
    loop {
        let draft = shared.reader.draft(&request, FRAME_VALUES)?;
        let behind = draft.needs_disk();
        let mut batch = if behind {
            drop(draft);
            let request = request.clone();
            let mut slow = std::pin::pin!(
                shared.in_turn(move |reader| reader.finish(reader.draft(&request, FRAME_VALUES)?))
            );
            loop {
                match timeout(api::HEARTBEAT - poll, &mut slow).await {
                    Ok(batch) => break batch?,
                    // Waiting for this client here would hold a turn that others need.
                    Err(_) => drop(frames.try_send(Ok(api::frame(&Batch::default())))),
                }
            }
        } else {
            shared.reader.finish(draft)?
        };
        tell_time_since_stored(&mut batch, &shared.reader);
        let firsts = batch.series.iter().zip(&mut lacks_pedigree);
        let firsts = Vec::from_iter(
            firsts.map(|(it, lacks)| !it.values.is_empty() && std::mem::take(lacks)),
        );
        if firsts.contains(&true) {
            // It takes no turn, since live values wait for it.
            let reader = shared.reader.clone();
            let traced = tokio::task::spawn_blocking(move || {
                let all = batch.series.iter_mut().zip(firsts);
                reader.trace(all.filter_map(|(it, is_first)| is_first.then_some(it)))?;
                Ok::<_, Error>(batch)
            });
            batch = traced.await.expect("a read does not panic")?;
        }
        let mut spans = request.spans.iter_mut().zip(&mut told);
        batch.series.retain(|Series { first, values, next, stop, .. }| {
            let (span, told) = spans.next().expect("a series answers a span");
            span.from = first + values.len() as u64;
            told.replace((next.is_some(), *stop)) != Some((next.is_some(), *stop))
                || !values.is_empty()
        });
        if !batch.series.is_empty() || sent.elapsed() >= api::HEARTBEAT - poll {
            if !send(&batch).await {
                return Ok(());
            }
            sent = Instant::now();
        }
        if request.spans.iter().all(|span| span.to.is_some_and(|to| span.from >= to))
            && !request.spans.is_empty()
        {
            return Ok(());
        }
        if !behind {
            sleep(poll.max(pause)).await;
        }
    }
}
