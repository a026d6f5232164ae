//! The connections of a watch: one to every recorder of each zone.
//!
//! They share one thread, which blocks while the watch's queue is full. A connection that breaks or
//! falls silent is made again, from the streams' cursors as they are then.

use super::ages::{self, Ages};
use super::cursors::Cursors;
use crate::Error;
use deploy::Cluster;
use net::{Client, Endpoint};
use protocol::age::{Echo, RECENT_MS};
use recorder::api::{self, Batch, Column, Read, Series, Span};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

pub const RECONNECT: Duration = Duration::from_millis(50);
/// Far above the heartbeat: the other two recorders cover the wait.
pub const SILENCE: Duration = Duration::from_secs(3);
/// How often a recorder is asked for its clock, so that an echo is still recent while it is used.
const RENEW_ECHO: Duration = Duration::from_millis(RECENT_MS as u64 * 3 / 4);
const QUEUE: usize = 2;
/// A frame costs a client much the same for one tick as for five. So for each stream beyond these,
/// recorders pause a little longer between frames.
const PROMPT_STREAMS: usize = 4_000;
const PAUSE_US_PER_STREAM: usize = 3;

enum News {
    Batch(Vec<(Series, Ages)>),
    /// A recorder vouches for fewer ticks of a stream than it once did.
    Fallen {
        stream: u32,
        from: u64,
        to: u64,
    },
}

/// Dropping it closes every connection.
pub struct Followers {
    news: Receiver<News>,
    /// So that a wait for news lasts, also when there is nothing to follow.
    _queue: SyncSender<News>,
    _alive: oneshot::Sender<()>,
}

/// A thread for tasks, which ends them when the sender is dropped.
pub fn background(name: &str) -> Result<(Handle, oneshot::Sender<()>), Error> {
    let (runtime, (alive, dropped)) = (net::runtime()?, oneshot::channel());
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(dropped))?;
    Ok((handle, alive))
}

impl Followers {
    pub fn start(
        cluster: &Cluster,
        cursors: &Arc<Mutex<Cursors>>,
        to: Option<u64>,
    ) -> Result<Self, Error> {
        let mut zones: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
        for (stream, _) in super::lock(cursors).open() {
            zones.entry(cluster.manifest.streams[stream as usize].zone).or_default().push(stream);
        }
        let extra = zones.values().map(Vec::len).sum::<usize>().saturating_sub(PROMPT_STREAMS);
        let pause_ms = u8::try_from(extra * PAUSE_US_PER_STREAM / 1_000).unwrap_or(u8::MAX);
        let ((runtime, _alive), client) = (background("follow")?, cluster.client()?);
        let (queue, news) = sync_channel(QUEUE);
        for (&zone, streams) in &zones {
            for seat in &cluster.manifest.zones[zone as usize] {
                for streams in streams.chunks(api::MAX_SPANS) {
                    let follower = Follower {
                        client: client.clone(),
                        recorder: seat.endpoint,
                        streams: streams.iter().map(|&stream| (stream, 0)).collect(),
                        to,
                        path: format!("{}?pause_ms={pause_ms}", api::FOLLOW),
                        cursors: cursors.clone(),
                        queue: queue.clone(),
                    };
                    runtime.spawn(follower.run());
                }
            }
        }
        Ok(Self { news, _queue: queue, _alive })
    }

    /// The next batch's series, or none if `wait` passes first.
    pub fn receive(
        &mut self,
        cluster: &Cluster,
        wait: Duration,
    ) -> Result<Vec<(Series, Ages)>, Error> {
        match self.news.recv_timeout(wait) {
            Ok(News::Batch(batch)) => Ok(batch),
            Ok(News::Fallen { stream, from, to }) => {
                let name = cluster.manifest.streams[stream as usize].column.name.clone();
                Err(Error::Lost { name, from, to })
            }
            Err(_) => Ok(Vec::new()),
        }
    }
}

struct Follower {
    client: Client,
    recorder: Endpoint,
    /// Each with the most ticks that this recorder has vouched for.
    streams: FxHashMap<u32, u64>,
    to: Option<u64>,
    path: String,
    cursors: Arc<Mutex<Cursors>>,
    queue: SyncSender<News>,
}

impl Follower {
    async fn run(mut self) {
        loop {
            self.follow().await;
            sleep(RECONNECT).await;
        }
    }

    /// Passes on one connection's batches. Why it ends makes no difference to what comes next.
    async fn follow(&mut self) -> Option<()> {
        let spans: Vec<_> = (super::lock(&self.cursors).open())
            .filter(|(stream, _)| self.streams.contains_key(stream))
            .map(|(stream, from)| Span { column: Column::Output(stream), from, to: self.to })
            .collect();
        spans.first()?;
        let request = serde_json::to_vec(&Read { spans, times: false, pedigrees: true })
            .expect("a request serializes");
        // The first question may have to open the connection, and then tells little.
        let first = self.ask_clock(None).await?;
        let (mut echo, mut asked) = (self.ask_clock(Some(first)).await?, Instant::now());
        let mut reply =
            self.client.post_stream(self.recorder, &self.path, request, SILENCE).await.ok()?;
        let mut received = Vec::new();
        loop {
            received.extend_from_slice(&timeout(SILENCE, reply.chunk()).await.ok()?.ok()??);
            while let Some(batch) = api::take_frame(&mut received).ok()? {
                if !batch.series.is_empty() {
                    let news = self.find_fall(&batch).unwrap_or_else(|| {
                        let date = |mut series| {
                            let ages = Ages::take(&mut series, batch.clock, echo);
                            (series, ages)
                        };
                        News::Batch(batch.series.into_iter().map(date).collect())
                    });
                    self.queue.send(news).ok()?;
                }
            }
            if asked.elapsed() >= RENEW_ECHO {
                (echo, asked) = (self.ask_clock(Some(echo)).await?, Instant::now());
            }
        }
    }

    /// Gives the better of a new echo and the `known` one.
    async fn ask_clock(&self, known: Option<Echo>) -> Option<Echo> {
        let reader = ages::now();
        let writer = self.client.get_json(self.recorder, api::CLOCK, SILENCE).await.ok()?;
        Some(Echo { reader, writer }).filter(|echo| echo.improves(known)).or(known)
    }

    /// One recorder's count never falls, across its restarts too, unless its whole zone has been put
    /// back from backups. The ticks to come would then belong to another history.
    fn find_fall(&mut self, batch: &Batch) -> Option<News> {
        batch.series.iter().find_map(|series| {
            let Column::Output(stream) = series.column else { return None };
            let (to, known) = (series.next?, self.streams.get_mut(&stream)?);
            let from = std::mem::replace(known, to.max(*known));
            (to < from).then_some(News::Fallen { stream, from, to })
        })
    }
}
