//! Setting a sensor.
//!
//! A request is sent again only if it surely was never offered, so one call queues at most one value.

use crate::{Error, find_input};
use deploy::events::Command;
use deploy::{Cluster, InputMode, Service};
use futures_util::future::{FusedFuture, FutureExt};
use node::feeder::api::{
    LEAD_PATH, NOT_LEADING, OUTCOME_UNKNOWN, OVERTAKEN, SET_PATH, SetReply, SetRequest,
};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const RECORDING: Duration = Duration::from_secs(3);
/// A value that has waited this long is recorded meanwhile, since its caller may not wait for the outcome.
const OVERDUE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(20);
/// How long a search for the leading instance lasts, before the run is checked again.
const SEARCH: Duration = Duration::from_secs(2);
const GIVEN_UP: &str = "it was given up, or its client sent more before it had the answer";

/// Sets inputs one after another, on connections that it keeps.
pub struct Setter<'a> {
    cluster: &'a Cluster,
    runtime: tokio::runtime::Runtime,
    client: net::Client,
    /// Once the plan has been changed.
    later: Mutex<Option<Arc<(Cluster, net::Client)>>>,
    is_recorded: bool,
    is_given_up: &'a (dyn Fn() -> bool + Sync),
}

impl<'a> Setter<'a> {
    pub fn new(cluster: &'a Cluster) -> Result<Self, Error> {
        Ok(Self {
            cluster,
            runtime: net::runtime()?,
            client: cluster.client()?,
            later: None.into(),
            is_recorded: false,
            is_given_up: &|| false,
        })
    }

    /// For an operator: each value that it sets is listed by `events`.
    pub fn recorded(self) -> Self {
        Self { is_recorded: true, ..self }
    }

    /// For a caller that may go away. It may then set another value, which this one must not follow.
    pub fn unless(self, is_given_up: &'a (dyn Fn() -> bool + Sync)) -> Self {
        Self { is_given_up, ..self }
    }

    /// Returns the tick at which the value was latched, once that is committed. After
    /// [`Error::Unconfirmed`] the value may or may not be latched; after any other error it is not.
    pub fn set(&self, name: &str, value: &str, limit: Duration) -> Result<u64, Error> {
        let started = Instant::now();
        loop {
            let later = self.later.lock().expect("nothing panics with it").clone();
            let (cluster, client) =
                later.as_ref().map_or((self.cluster, &self.client), |it| (&it.0, &it.1));
            if let Some(tick) = self.set_in(
                (cluster, client),
                name,
                value,
                limit.saturating_sub(started.elapsed()),
            )? {
                return Ok(tick);
            }
            let cluster = Cluster::open(&cluster.dir)?;
            let client = cluster.client()?;
            *self.later.lock().expect("nothing panics with it") = Some((cluster, client).into());
        }
    }

    /// None if another plan has taken over before the value was offered.
    fn set_in(
        &self,
        (cluster, client): (&Cluster, &net::Client),
        name: &str,
        value: &str,
        limit: Duration,
    ) -> Result<Option<u64>, Error> {
        if cluster.has_changed() {
            return Ok(None);
        }
        let manifest = &cluster.manifest;
        let input = find_input(manifest, name)?;
        let placed = &manifest.inputs[input as usize];
        let bits = placed
            .column
            .kind
            .parse(value)
            .map_err(|cause| Error::Value { input: name.into(), cause })?;
        if cluster.settings.field.is_field(name) {
            return Err(Error::Field(name.into()));
        }
        match cluster.settings.inputs {
            InputMode::File { .. } => return Err(Error::NotManual("a file")),
            InputMode::Random => return Err(Error::NotManual("random sensors")),
            InputMode::Manual => {}
        }
        let standby = manifest.standbys.iter().find(|it| it.controller == placed.controller);
        let feeder = |number: u32| &manifest.feeders[number as usize];
        let (home, spare) = (feeder(placed.feeder), standby.map(|it| feeder(it.feeder)));
        let not_set = |cause: String| Error::NotSet { input: name.into(), cause };

        let started = Instant::now();
        let left = || limit.saturating_sub(started.elapsed());
        let is_wanted =
            || if (self.is_given_up)() { Err(not_set(GIVEN_UP.into())) } else { Ok(()) };
        let mut hold = Duration::ZERO;
        loop {
            if cluster.has_changed() {
                return Ok(None);
            } else if cluster.is_stopped() {
                return Err(not_set("the run is stopped".into()));
            }
            // A ticket gives a request its place among those for its input.
            let path = format!("{LEAD_PATH}?hold_ms={}", hold.as_millis());
            let ticket =
                async |it: &Service| client.post_json(it.endpoint, &path, &input, left()).await;
            let leader = match spare {
                None => Some((home, self.runtime.block_on(ticket(home)))),
                Some(spare) => self.runtime.block_on(Self::leader([home, spare], ticket, left())),
            };
            // Only now that it has its ticket: any value that is set after this look gets a later one.
            is_wanted()?;
            let cause = match leader {
                None => "neither instance of its controller leads".into(),
                Some((_, Err(net::Error::Refused { status: 400 | 401 | 403, message }))) => {
                    return Err(not_set(message));
                }
                Some((feeder, Err(cause))) => format!("{}: {cause}", feeder.name),
                Some((feeder, Ok(ticket))) => {
                    let request = SetRequest { input, bits, id: None, ticket: Some(ticket) };
                    let reply = client.post_json(feeder.endpoint, SET_PATH, &request, left());
                    let what = format!("set {name} to {}", placed.column.kind.format(bits));
                    let host = feeder.endpoint.host;
                    let doubt = self.record(cluster, host, format!("{what}, not confirmed so far"));
                    let mut doubt = pin!(doubt.fuse());
                    let reply = async {
                        let overdue = async {
                            tokio::time::sleep(OVERDUE).await;
                            doubt.as_mut().await;
                            std::future::pending().await
                        };
                        tokio::select! { biased; reply = reply => reply, never = overdue => never }
                    };
                    let (sent, reply) = (Instant::now(), self.runtime.block_on(reply));
                    // If it has been overtaken, its next ticket has precedence for as long as it may need.
                    let is_void =
                        matches!(&reply, Err(net::Error::Refused { status: OVERTAKEN, .. }));
                    hold = if is_void { 2 * sent.elapsed() } else { Duration::ZERO };
                    match reply {
                        Ok(SetReply { tick }) => {
                            let done = format!("{what} at tick {tick}");
                            self.runtime.block_on(self.record(cluster, host, done));
                            return Ok(Some(tick));
                        }
                        Err(
                            cause @ (net::Error::Unreachable { .. }
                            | net::Error::Refused {
                                status: NOT_LEADING | OVERTAKEN, ..
                            }),
                        ) => format!("{}: {cause}", feeder.name),
                        Err(net::Error::Refused { status: status @ 400..500, message })
                            if status != OUTCOME_UNKNOWN =>
                        {
                            return Err(not_set(message));
                        }
                        Err(cause) => {
                            if !doubt.is_terminated() {
                                self.runtime.block_on(doubt);
                            }
                            return Err(Error::Unconfirmed { input: name.into(), cause });
                        }
                    }
                }
            };
            if left() <= 2 * RETRY {
                return Err(not_set(cause));
            }
            thread::sleep(RETRY);
            // A ticket with precedence that is not used holds up others.
            is_wanted()?;
        }
    }

    /// With the feeder's host, or else with one that keeps copies of events. The value is set all the same.
    async fn record(&self, cluster: &Cluster, host: u32, what: String) {
        let seats = cluster.manifest.zones.iter().take(1).flatten();
        let others = seats.map(|it| it.endpoint.host).filter(|&it| it != host);
        for host in [host].into_iter().chain(others).filter(|_| self.is_recorded) {
            if cluster.record(host, &Command::plain(&what), RECORDING).await.is_ok() {
                break;
            }
        }
    }

    /// The feeder that says first that its instance leads, with its ticket. Both are asked, since a request sent to
    /// a dead machine could not be taken back.
    async fn leader<'f>(
        feeders: [&'f Service; 2],
        ticket: impl AsyncFn(&Service) -> Result<u64, net::Error>,
        left: Duration,
    ) -> Option<(&'f Service, Result<u64, net::Error>)> {
        let ask = async |feeder| loop {
            let reply = ticket(feeder).await;
            if let Ok(_) | Err(net::Error::Refused { status: 401 | 403, .. }) = reply {
                break (feeder, reply);
            }
            tokio::time::sleep(RETRY).await;
        };
        tokio::select! {
            answer = ask(feeders[0]) => Some(answer),
            answer = ask(feeders[1]) => Some(answer),
            () = tokio::time::sleep(left.min(SEARCH)) => None,
        }
    }
}
