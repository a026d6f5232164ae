//! Asking a zone's three running recorders, any of which may be down, slow or behind.

use crate::Error;
use crate::furthest::{Furthest, WITNESSES};
use deploy::Cluster;
use net::{Client, Endpoint};
use recorder::api::{self, Batch, Column, Phase, Progress, Read, Status};
use std::time::Duration;
use tokio::{runtime::Runtime, task::JoinSet, time::timeout};
use volumes::Name;

/// How long a zone may fail to answer. It covers a restart of all its recorders.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// How long enough statuses wait for the last recorder's.
const STRAGGLERS: Duration = Duration::from_millis(100);
/// How long a read waits before it also asks the next recorder.
pub const HEDGE: Duration = Duration::from_millis(400);
/// How long it waits for the word of a recorder that it can do without.
const ROLL_CALL: Duration = Duration::from_secs(2);
const READ_LIMIT: Duration = Duration::from_secs(30);
pub const BEHIND: &str = "those that answer are behind";
pub const UNFIT: &str = "the answer does not fit the request";

/// One zone's running recorders. An error is a phrase that says why none was of use.
pub struct Recorders {
    runtime: Runtime,
    client: Client,
    /// The one that last answered a read comes first.
    endpoints: Vec<Endpoint>,
    /// By how much the time limits of a request are stretched.
    pub slowness: u32,
}

impl Recorders {
    pub fn new(cluster: &Cluster, zone: u32) -> Result<Self, Error> {
        let endpoints =
            cluster.manifest.zones[zone as usize].iter().map(|it| it.endpoint).collect();
        Ok(Self { runtime: net::runtime()?, client: cluster.client()?, endpoints, slowness: 1 })
    }

    fn is_host(&self) -> bool {
        self.client.network().credentials.member.is_some()
    }

    pub fn route(&self, path: &str) -> String {
        [if self.is_host() { api::FOR_HOSTS } else { "" }, path].concat()
    }

    /// Only within its runtime.
    fn ask_all(&self) -> JoinSet<Result<Status, net::Error>> {
        let ask = |&endpoint| {
            let (client, path) = (self.client.clone(), self.route(api::PACKED_STATUS));
            let limit = PATIENCE * self.slowness;
            async move { client.get_packed(endpoint, &path, limit).await }
        };
        self.endpoints.iter().map(ask).collect()
    }

    pub fn is_any_starting(&self) -> bool {
        self.runtime.block_on(async {
            let mut asked = self.ask_all();
            while let Ok(Some(status)) = timeout(ROLL_CALL, asked.join_next()).await {
                if let Ok(Ok(Status { phase: Phase::Starting { .. }, .. })) = status {
                    return true;
                }
            }
            false
        })
    }

    pub fn count_by_all(&self, column: Column) -> Option<u64> {
        self.runtime.block_on(async {
            let (mut asked, mut known) = (self.ask_all(), Furthest::default());
            loop {
                let wait = if asked.len() > 1 { PATIENCE } else { HEDGE };
                let status = timeout(wait, asked.join_next()).await.ok()??;
                if let Ok(Status { phase: Phase::Serving, columns, .. }) =
                    status.expect("a request panicked")
                {
                    known.add(columns);
                }
                if let Some(progress) = known.get(column, quorum::SEATS) {
                    return progress.next;
                }
            }
        })
    }

    /// With the latest base and prune of any that has answered.
    pub fn progress(
        &self,
        columns: &[Column],
    ) -> Result<(Vec<Progress>, Option<Name>, u64), String> {
        self.runtime.block_on(async {
            let mut asked = self.ask_all();
            let (mut known, mut base, mut pruned) = (Furthest::default(), None, 0);
            let (mut best, mut failure) = (None, String::new());
            loop {
                let wait =
                    if let Some(Ok(_)) = best { STRAGGLERS } else { PATIENCE * self.slowness };
                match timeout(wait, asked.join_next()).await {
                    Ok(Some(answer)) => match answer.expect("a request panicked") {
                        Ok(Status { phase: Phase::Starting { why }, .. }) => {
                            best = best.or(Some(Err(why)))
                        }
                        Ok(status) => {
                            known.add(status.columns);
                            (base, pruned) = (base.max(status.base), pruned.max(status.pruned));
                            best = Some(
                                vouched(&known, columns, WITNESSES).map(|it| (it, base, pruned)),
                            );
                        }
                        Err(error) => failure = error.to_string(),
                    },
                    Ok(None) => return best.unwrap_or(Err(failure)),
                    Err(_) => return best.unwrap_or(Err(net::Error::TimedOut.to_string())),
                }
            }
        })
    }

    /// Of the first that serves.
    pub fn status(&mut self) -> Result<Status, String> {
        let (path, limit) = (self.route(api::PACKED_STATUS), PATIENCE * self.slowness);
        let ask = |client: Client, endpoint| {
            let path = path.clone();
            async move { client.get_packed::<Status>(endpoint, &path, limit).await }
        };
        self.in_turn(HEDGE, ask, |status| match status.phase {
            Phase::Starting { why } => Err(why),
            Phase::Serving => Ok(status),
        })
    }

    pub fn read(&mut self, request: &Read) -> Result<Batch, String> {
        let is_host = self.is_host();
        let body = match is_host {
            true => net::Packed(request).bytes(),
            false => serde_json::to_vec(request).expect("a request serializes"),
        };
        self.post(&self.route(api::READ), body, if is_host { PATIENCE } else { HEDGE }, |bytes| {
            let batch = match is_host {
                true => net::unpack(&bytes, usize::MAX).ok(),
                false => postcard::from_bytes(&bytes).ok(),
            };
            useful(request, batch.ok_or(UNFIT)?)
        })
    }

    pub fn post<T>(
        &mut self,
        path: &str,
        body: Vec<u8>,
        hedge: Duration,
        accept: impl Fn(net::Bytes) -> Result<T, String>,
    ) -> Result<T, String> {
        let (body, limit) = (net::Bytes::from(body), READ_LIMIT * self.slowness);
        let ask = |client: Client, endpoint| {
            let (path, body) = (path.to_owned(), body.clone());
            async move { client.post(endpoint, &path, body, limit).await }
        };
        self.in_turn(hedge, ask, accept)
    }

    /// Asks one recorder, and the next as well whenever one fails or takes longer than `hedge`.
    fn in_turn<A: Send + 'static, F: Future<Output = Result<A, net::Error>> + Send + 'static, T>(
        &mut self,
        hedge: Duration,
        ask: impl Fn(Client, Endpoint) -> F,
        accept: impl Fn(A) -> Result<T, String>,
    ) -> Result<T, String> {
        let (seat, answer) = self.runtime.block_on(async {
            let mut seats = self.endpoints.iter().copied().enumerate();
            let (mut asked, mut failure) = (JoinSet::new(), String::new());
            loop {
                if let Some((seat, endpoint)) = seats.next() {
                    let answer = ask(self.client.clone(), endpoint);
                    asked.spawn(async move { (seat, answer.await) });
                }
                let Ok(answer) = timeout(hedge * self.slowness, asked.join_next()).await else {
                    continue;
                };
                let (seat, reply) =
                    answer.ok_or_else(|| failure.clone())?.expect("a request panicked");
                match reply.map_err(|error| error.to_string()).and_then(&accept) {
                    Ok(answer) => return Ok::<_, String>((seat, answer)),
                    Err(cause) => failure = cause,
                }
            }
        })?;
        self.endpoints.rotate_left(seat);
        Ok(answer)
    }
}

pub fn vouched(
    known: &Furthest,
    columns: &[Column],
    witnesses: usize,
) -> Result<Vec<Progress>, String> {
    let all: Option<_> = columns.iter().map(|&column| known.get(column, witnesses)).collect();
    all.ok_or_else(|| "fewer than two can vouch for what is saved".into())
}

/// Passes a batch that answers the request and moves at least one span on.
pub fn useful(request: &Read, batch: Batch) -> Result<Batch, String> {
    let pairs = || request.spans.iter().zip(&batch.series);
    if batch.series.len() != request.spans.len()
        || pairs().any(|(span, series)| series.column != span.column || series.first < span.from)
    {
        return Err(UNFIT.into());
    }
    let moved = pairs().any(|(span, series)| series.end() > span.from);
    moved.then_some(batch).ok_or_else(|| BEHIND.into())
}
