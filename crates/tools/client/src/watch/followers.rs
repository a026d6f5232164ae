//! The connections of a watch: one to every recorder of each zone.
//!
//! They share one thread, which blocks while the watch's queue is full. A connection that breaks or
//! falls silent is made again, from the streams' cursors as they are then.

use super::ages::{self, Ages};
use super::cursors::Cursors;
use crate::{Error, signal};
use deploy::{Cluster, Service};
use net::Client;
use protocol::age::{Echo, RECENT_MS};
use recorder::agreement::{Ballot, shared_end};
use recorder::api::{self, Batch, Column, Read, Series, Span};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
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
/// A connection is not read while so many of its values wait for a second recorder's.
const MOST_WAITING: usize = 1 << 18;
const WAITING_POLL: Duration = Duration::from_millis(1);
/// A frame costs a client much the same for one tick as for five. So for each stream beyond these,
/// recorders pause a little longer between frames.
const PROMPT_STREAMS: usize = 4_000;
const PAUSE_US_PER_STREAM: usize = 3;

enum News {
    /// The bundle is revoked, or cannot follow a change, as this message says.
    Denied(String),
    Batch(Vec<(Series, Ages)>),
    /// Two recorders vouch for fewer ticks of a stream than they once did.
    Fallen {
        column: Column,
        from: u64,
        to: u64,
    },
}

/// Dropping it closes every connection.
pub struct Followers {
    news: Receiver<News>,
    queue: SyncSender<News>,
    runtime: Handle,
    client: Client,
    followed: BTreeSet<u32>,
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
    /// It follows nothing yet, and will read so many batches `ahead` of its caller.
    pub fn new(cluster: &Cluster, ahead: usize) -> Result<Self, Error> {
        let ((runtime, _alive), client) = (background("follow")?, cluster.client()?);
        let (queue, news) = sync_channel(ahead);
        Ok(Self { news, queue, runtime, client, followed: BTreeSet::new(), _alive })
    }

    /// Follows the open streams that are `chosen`, unless it does already.
    pub fn add(
        &mut self,
        cluster: &Cluster,
        cursors: &Arc<Mutex<Cursors>>,
        (to, times): (Option<u64>, bool),
        chosen: impl Fn(u32) -> bool,
    ) {
        let open = Vec::from_iter(super::lock(cursors).open());
        let mut zones: BTreeMap<u32, Vec<(u32, Column, u64)>> = BTreeMap::new();
        for &(stream, from) in open.iter().filter(|it| chosen(it.0) && self.followed.insert(it.0)) {
            let (column, zone) = signal::place(&cluster.manifest, stream).expect("it is present");
            zones.entry(zone).or_default().push((stream, column, from));
        }
        let extra = open.len().saturating_sub(PROMPT_STREAMS);
        let pause_ms = u8::try_from(extra * PAUSE_US_PER_STREAM / 1_000).unwrap_or(u8::MAX);
        for (&zone, streams) in &zones {
            for streams in streams.chunks(api::MAX_SPANS) {
                let votes =
                    streams.iter().map(|&(_, column, from)| (column, Vote::new(column, from)));
                let columns: Arc<[_]> = streams.iter().map(|it| (it.0, it.1)).collect();
                let votes = Arc::new(Mutex::new(FxHashMap::from_iter(votes)));
                for (seat, recorder) in cluster.manifest.zones[zone as usize].iter().enumerate() {
                    let follower = Follower {
                        client: self.client.clone(),
                        refresh: cluster.refresh.clone(),
                        recorder: recorder.clone(),
                        seat,
                        votes: votes.clone(),
                        columns: columns.clone(),
                        to,
                        times,
                        path: format!("{}?pause_ms={pause_ms}", api::FOLLOW),
                        cursors: cursors.clone(),
                        queue: self.queue.clone(),
                    };
                    self.runtime.spawn(follower.run());
                }
            }
        }
    }

    /// The next batch's series, or none if `wait` passes first.
    pub fn receive(
        &mut self,
        cluster: &Cluster,
        wait: Duration,
    ) -> Result<Vec<(Series, Ages)>, Error> {
        match self.news.recv_timeout(wait) {
            Ok(News::Batch(batch)) => Ok(batch),
            Ok(News::Fallen { column, from, to }) => {
                let name = crate::columns::look_up(&cluster.manifest, column).0.name.clone();
                Err(Error::Lost { name, from, to })
            }
            Ok(News::Denied(cause)) => Err(Error::Denied(cause)),
            Err(_) => Ok(Vec::new()),
        }
    }
}

/// What the three recorders have said of one stream.
struct Vote {
    ballot: Ballot,
    /// By seat, the most ticks that the recorder has vouched for, and whether it has since vouched for fewer.
    counts: [(u64, bool); quorum::SEATS],
}

impl Vote {
    fn new(column: Column, from: u64) -> Self {
        Self { ballot: Ballot::new(column, from), counts: Default::default() }
    }

    /// A sound recorder's count never falls, across its restarts too, unless its whole zone has been put
    /// back from backups. The ticks to come would then belong to another history. Returns the count from
    /// which two have fallen.
    fn find_fall(&mut self, seat: usize, count: u64) -> Option<u64> {
        let (most, has_fallen) = self.counts[seat];
        self.counts[seat] = (most.max(count), has_fallen || count < most);
        let fallen = self.counts.iter().filter(|it| it.1).map(|it| it.0);
        shared_end(fallen).filter(|&from| count < from.min(most))
    }
}

/// The one that tells more when the next is due. An old echo may be better now, and run out before then.
fn better(known: Option<Echo>, new: Echo) -> Echo {
    let due = new.writer.wrapping_add(RENEW_ECHO.as_millis() as _);
    known.filter(|it| it.translate(due).wrapping_sub(new.translate(due)) > 0).unwrap_or(new)
}

struct Follower {
    client: Client,
    refresh: Arc<deploy::moves::Refresh>,
    recorder: Service,
    seat: usize,
    /// The zone's other two followers share them.
    votes: Arc<Mutex<FxHashMap<Column, Vote>>>,
    /// Each with the number of its cursor.
    columns: Arc<[(u32, Column)]>,
    to: Option<u64>,
    times: bool,
    path: String,
    cursors: Arc<Mutex<Cursors>>,
    queue: SyncSender<News>,
}

impl Follower {
    async fn run(self) {
        loop {
            self.follow().await;
            sleep(RECONNECT).await;
        }
    }

    /// Passes on one connection's batches. Why it ends makes no difference to what comes next.
    async fn follow(&self) -> Option<()> {
        let spans = {
            let cursors = super::lock(&self.cursors);
            let open = self.columns.iter().filter(|it| cursors.wants(it.0));
            let span = |&(stream, column)| Span { column, from: cursors.next(stream), to: self.to };
            Vec::from_iter(open.map(span))
        };
        spans.first()?;
        let request = serde_json::to_vec(&Read { spans, times: self.times, pedigrees: true })
            .expect("a request serializes");
        // The first question may have to open the connection, and then tells little.
        let first = self.ask_clock(None).await?;
        let (mut echo, mut asked) = (self.ask_clock(Some(first)).await?, Instant::now());
        let mut reply = self
            .client
            .post_stream(self.recorder.endpoint, &self.path, request, SILENCE)
            .await
            .ok()?;
        let (mut received, mut oldest) = (Vec::new(), (None, Instant::now()));
        loop {
            received.extend_from_slice(&timeout(SILENCE, reply.chunk()).await.ok()?.ok()??);
            while let Some(batch) = api::take_frame(&mut received).ok()? {
                let (news, waiting) = self.vote(batch, echo);
                news.into_iter().try_for_each(|news| self.queue.send(news)).ok()?;
                if waiting > MOST_WAITING {
                    timeout(SILENCE, self.await_peers()).await.ok()?;
                }
            }
            if oldest.1.elapsed() >= SILENCE {
                // Nobody has confirmed that tick since the last look. This recorder may say otherwise by now.
                let tick = self.oldest_waiting();
                (tick.is_none() || tick != oldest.0).then_some(())?;
                oldest = (tick, Instant::now());
            }
            if asked.elapsed() >= RENEW_ECHO {
                (echo, asked) = (self.ask_clock(Some(echo)).await?, Instant::now());
            }
        }
    }

    /// Gives the better of a new echo and the `known` one.
    async fn ask_clock(&self, known: Option<Echo>) -> Option<Echo> {
        let reader = ages::now();
        let answer = self.client.get_json(self.recorder.endpoint, api::CLOCK, SILENCE).await;
        if let Some(error) = answer.as_ref().err().filter(|it| it.is_revoked()) {
            self.queue.send(News::Denied(error.to_string())).ok()?;
        }
        if matches!(answer, Err(net::Error::Refused { status: net::OTHER_PLAN, .. }))
            && let Some(cause) = self.refresh.hurry()
        {
            self.queue.send(News::Denied(cause.clone())).ok()?;
        }
        let writer = answer.ok()?;
        Some(better(known, Echo { reader, writer }))
    }

    fn votes(&self) -> MutexGuard<'_, FxHashMap<Column, Vote>> {
        self.votes.lock().expect("nothing panics with the votes")
    }

    /// Returns what a batch has decided, and how many values of its streams still wait.
    fn vote(&self, batch: Batch, echo: Echo) -> (Option<News>, usize) {
        let (mut votes, mut agreed, mut waiting) = (self.votes(), Vec::new(), 0);
        let at = echo.translate(batch.clock).min(ages::now());
        for series in batch.series {
            let column = series.column;
            let Some(vote) = votes.get_mut(&column) else { continue };
            if let Some(to) = series.next
                && let Some(from) = vote.find_fall(self.seat, to)
            {
                return (Some(News::Fallen { column, from, to }), 0);
            }
            if let Some((mut series, at)) = vote.ballot.add(self.seat, series, at) {
                let ages = Ages::take(&mut series, at);
                agreed.push((series, ages));
            }
            if vote.ballot.outvoted() == Some(self.seat)
                && let Some(report) = crate::outvoted::name(&self.client, &self.recorder)
            {
                tokio::spawn(report);
            }
            waiting += vote.ballot.waiting(self.seat);
        }
        ((!agreed.is_empty()).then_some(News::Batch(agreed)), waiting)
    }

    async fn await_peers(&self) {
        let waiting =
            || self.votes().values().map(|it| it.ballot.waiting(self.seat)).sum::<usize>();
        while waiting() > MOST_WAITING {
            sleep(WAITING_POLL).await;
        }
    }

    fn oldest_waiting(&self) -> Option<u64> {
        let votes = self.votes();
        let open = votes.values().filter(|it| it.ballot.waiting(self.seat) > 0);
        open.map(|it| it.ballot.next_tick()).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_echo_is_renewed_in_time_although_no_later_one_is_as_quick() {
        let (period, mut echo) = (RENEW_ECHO.as_millis() as protocol::age::Code, None);
        for round in 0..10 {
            let asked = round * period;
            let known = *echo
                .insert(better(echo, Echo { reader: asked, writer: asked + 5 * round.min(1) }));
            assert!(known.translate(asked + period) >= asked + period - 20, "round {round}");
        }
    }
}
