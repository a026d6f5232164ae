//! The threads that keep a running recorder's shelf whole.
//!
//! A recorder tells its peers of each volume that it seals, and asks for their heads only while it is
//! behind, and when it begins to serve. So a calm zone trades two requests for each volume,
//! besides the two that ask for a verdict on it.

use crate::Config;
use crate::agreement;
use crate::error::{Error, Result};
use crate::store::checked::Doubled;
use crate::store::{Answers, Question, Reader};
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use volumes::{Inventory, Name};

const PATH: &str = "/peer/head";
const LIMIT: Duration = Duration::from_secs(2);
const TIMES: &str = "/peer/times";
/// A client may be waiting.
const TIMES_LIMIT: Duration = Duration::from_secs(1);
const TIMES_PERIOD: Duration = Duration::from_secs(1);
/// A peer judges a volume at the lowest priority.
const JUDGE_LIMIT: Duration = Duration::from_secs(30);
/// Between two looks at what it lacks.
const ROUND: Duration = Duration::from_millis(50);
/// A gap that the peers' heads have not closed in this time needs a later volume.
const GAP_PATIENCE: Duration = Duration::from_secs(1);
const SCRUB_BYTES_PER_SECOND: f64 = 4e6;
const SCRUB_PAUSE: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Serialize, Deserialize)]
struct Trade {
    seat: u8,
    head: Option<Name>,
    pruned: Doubled,
    wants_seal: bool,
}

impl Trade {
    fn of(reader: &Reader, wants_seal: bool) -> Self {
        Self { seat: reader.seat(), head: reader.head(), pruned: reader.sure_pruned(), wants_seal }
    }

    fn tell(&self, reader: &Reader) {
        reader.hear_prune(self.pruned.get().unwrap_or(0));
        reader.hear_head(self.seat, self.head);
    }
}

pub fn routes(reader: Arc<Reader>) -> Router {
    let answer = async |State(reader): State<Arc<Reader>>, Json(trade): Json<Trade>| {
        let answer = move || {
            trade.tell(&reader);
            trade.wants_seal.then(|| reader.seal_for_gap());
            Json(Trade::of(&reader, false))
        };
        tokio::task::spawn_blocking(answer).await.or(Err(StatusCode::INTERNAL_SERVER_ERROR))
    };
    let times = async |State(reader): State<Arc<Reader>>, body: Bytes| {
        let answer = move || {
            let questions: Vec<Question> = postcard::from_bytes(&body).ok()?;
            Some(net::Packed(reader.times(&questions)).bytes())
        };
        tokio::task::spawn_blocking(answer).await.ok().flatten().ok_or(StatusCode::BAD_REQUEST)
    };
    Router::new().route(PATH, post(answer)).route(TIMES, post(times)).with_state(reader)
}

/// The thread ends only if the shelf cannot be written.
pub fn spawn(config: &Config, reader: Arc<Reader>, runtime: Handle) -> Result<JoinHandle<Error>> {
    let (client, own) = (net::Client::new(&config.network)?, config.image.wiring.seat);
    let seats = config.zones[&config.image.zone];
    let peers = Vec::from_iter((0..).zip(seats).filter(|it| it.0 != own));
    let others = peers.iter().map(|it| it.1.host).filter(|&it| it != seats[usize::from(own)].host);
    let sources = config.local_sources().over(&config.network).on(others);

    let (asker, witnesses, handle) = (client.clone(), peers.clone(), runtime.clone());
    reader.consult(move |questions| {
        let body = postcard::to_stdvec(questions).expect("a vector has room");
        let ask = async |&(_, peer): &(u8, _)| {
            let bytes = asker.post(peer, TIMES, body.clone(), TIMES_LIMIT).await.ok()?;
            net::unpack::<Answers>(&bytes, usize::MAX).ok()
        };
        handle.block_on(join_all(witnesses.iter().map(ask))).into_iter().flatten().collect()
    });

    let (asker, handle) = (client.clone(), runtime.clone());
    let judges = Vec::from_iter(peers.iter().map(|&(_, peer)| peer));
    reader.poll_peers_with(move |summary, poll| {
        handle.block_on(agreement::verdicts(&asker, &judges, summary, poll, JUDGE_LIMIT))
    });

    let (scrubbed, spares) = (reader.clone(), sources.clone());
    let scrub = move || {
        let pace = |bytes| Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_SECOND);
        loop {
            // What it cannot mend, it leaves to the other thread.
            let _ = scrubbed.scrub(&spares, |bytes| thread::sleep(pace(bytes)));
            scrubbed.await_scrub(SCRUB_PAUSE);
        }
    };
    thread::Builder::new().name("scrub".into()).spawn(scrub).map_err(Error::Thread)?;

    let mend = move || {
        let (mut gap_since, mut checked, mut inventory) =
            (None, Instant::now(), Inventory::default());
        reader.take_stock(&mut inventory);
        loop {
            match reader.repair(&sources) {
                // A later volume would only put it further behind.
                Ok(true) => gap_since = None,
                Ok(false) => {}
                Err(error) => return error,
            }
            thread::sleep(ROUND);
            if checked.elapsed() >= TIMES_PERIOD {
                // Early, so that answers are short and no client waits for one.
                (_, checked) = (reader.check_times(), Instant::now());
                reader.take_stock(&mut inventory);
            }
            if !reader.await_need(20 * ROUND) {
                continue;
            }
            gap_since = reader.has_gap().then(|| gap_since.unwrap_or_else(Instant::now));
            let wants_seal = gap_since.take_if(|it| it.elapsed() >= GAP_PATIENCE).is_some();
            for &(_, peer) in &peers {
                let (client, reader) = (client.clone(), reader.clone());
                let trade = Trade::of(&reader, wants_seal);
                runtime.spawn(async move {
                    let answer: Trade = client.post_json(peer, PATH, &trade, LIMIT).await.ok()?;
                    tokio::task::spawn_blocking(move || answer.tell(&reader)).await.ok()
                });
            }
        }
    };
    thread::Builder::new().name("mender".into()).spawn(mend).map_err(Error::Thread)
}
