//! Carries the replication core's messages between recorders.
//!
//! The core repeats whatever goes unanswered, so any failure here just drops the message. It knows
//! only zones and seats, so each request also says which machines the asker takes to be in the zone
//! that it asks. A wiped host may still take a replaced one for its peer, and a merge with that
//! would miss committed entries.

mod detour;

use crate::Config;
use crate::error::{Error, Result};
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use flume::{Receiver, Sender};
use quorum::{Address, Ending, Epoch, Reply, Request, SEATS, Setback};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use xxhash_rust::xxh3::xxh3_64;

/// `POST`, from the recorder's own host: an [`Ending`], and the era of each zone, in JSON. The answer
/// is a `Result` with any [`Setback`], and comes once that is certain.
///
/// A `GET` has the recorder connect to all others, which takes a small host longer than the rest.
pub const END: &str = "/peer/end";
const PATH: &str = "/peer/log";
/// With a recorder that is silent. A reply that keeps coming may take any time.
const PATIENCE: Duration = Duration::from_secs(2);
/// The most requests that are open to one recorder. A paused one would otherwise collect hundreds.
const OPEN_REQUESTS: usize = 8;
/// Between two words that a reply is still arriving.
const REMINDER: Duration = Duration::from_millis(200);

pub enum Message {
    Request(Request, oneshot::Sender<Reply>),
    Reply(Reply),
    /// That peer gives no answer, but its process is there.
    Paused(Address),
    /// The reply to an examination of that peer is still arriving.
    Arriving(Address),
    Done(quorum::Done),
    /// A change is about to ask for what the logs have, and to propose their ending.
    Notice,
    Proposal(Ending, Vec<Epoch>, oneshot::Sender<Result<(), Setback>>),
}

/// Of the hosts of a zone's seats. Two recorders talk only while they agree on it.
type Members = [Option<net::Tenure>; SEATS];

struct Zones {
    directory: net::Directory,
    endpoints: BTreeMap<u32, [net::Endpoint; SEATS]>,
}

impl Zones {
    fn endpoint(&self, Address { zone, seat }: Address) -> Option<net::Endpoint> {
        self.endpoints.get(&zone)?.get(usize::from(seat)).copied()
    }

    fn members(&self, zone: u32) -> Option<Members> {
        let hosts = self.directory.all();
        Some(self.endpoints.get(&zone)?.map(|seat| Some(hosts.get(&seat.host)?.tenure())))
    }

    fn pack(&self, request: &Request) -> Option<Vec<u8>> {
        seal(&(self.members(request.to().zone)?, request.clone()))
    }

    fn unpack(&self, body: &[u8], net::Sender(host): net::Sender) -> Result<Request, StatusCode> {
        let (members, request): (Members, Request) = unseal(body).ok_or(StatusCode::BAD_REQUEST)?;
        if self.endpoint(request.from()).is_none_or(|seat| seat.host != host) {
            return Err(StatusCode::FORBIDDEN);
        }
        (Some(members) == self.members(request.to().zone))
            .then_some(request)
            .ok_or(StatusCode::CONFLICT)
    }
}

/// For the requests to one recorder.
struct Places {
    open: Arc<Semaphore>,
    /// Taken while a bulky reply arrives. To ask again meanwhile would only slow that down.
    bulk: Arc<Semaphore>,
    /// Whether the last has had no answer.
    is_unanswered: Arc<AtomicBool>,
}

impl Places {
    fn new() -> Self {
        let [open, bulk] = [OPEN_REQUESTS, 1].map(|it| Arc::new(Semaphore::new(it)));
        Self { open, bulk, is_unanswered: Arc::default() }
    }

    /// What a request holds while it is open, if it may be sent. An examination takes the turn for bulk at once: it is
    /// repeated sooner than a busy recorder begins to answer, and each copy would be answered in full.
    fn take(&self, is_bulky: bool, is_examination: bool) -> Option<Vec<OwnedSemaphorePermit>> {
        let is_busy = is_bulky && self.bulk.available_permits() == 0;
        let needed = [&self.open].into_iter().chain(is_examination.then_some(&self.bulk));
        needed.map(|it| it.clone().try_acquire_owned().ok().filter(|_| !is_busy)).collect()
    }
}

pub struct Peers {
    host: u32,
    client: net::Client,
    runtime: Handle,
    zones: Arc<Zones>,
    /// This host's private key.
    key: net::Key,
    places: BTreeMap<u32, [Places; SEATS]>,
    /// By the seat that is asked.
    detours: [Places; SEATS],
    /// Each request holds a copy until the runtime's thread gets to it.
    waiting: Arc<()>,
    post: Sender<Message>,
    pub inbox: Receiver<Message>,
}

impl Peers {
    pub fn new(config: &Config, runtime: Handle) -> Result<Self, Error> {
        let host = config.zones[&config.image.zone][usize::from(config.image.wiring.seat)].host;
        Self::among(&config.network, config.zones.clone(), host, runtime)
    }

    fn among(
        network: &net::Network,
        endpoints: BTreeMap<u32, [net::Endpoint; SEATS]>,
        host: u32,
        runtime: Handle,
    ) -> Result<Self, Error> {
        let (post, inbox) = flume::bounded(2 * OPEN_REQUESTS * SEATS * endpoints.len());
        let free = || std::array::from_fn(|_| Places::new());
        let (places, detours) = (endpoints.keys().map(|&zone| (zone, free())).collect(), free());
        let zones = Arc::new(Zones { directory: network.directory.clone(), endpoints });
        let client = net::Client::new(network)?;
        let key = network.credentials.member.as_ref().map(|it| it.key).unwrap_or_default();
        let waiting = Arc::default();
        Ok(Self { host, client, runtime, zones, key, places, detours, waiting, post, inbox })
    }

    pub fn is_request_waiting(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }

    /// Each call of what it gives posts a [`Message::Notice`].
    pub fn notice(&self) -> impl Fn() + Clone + use<> {
        let inbox = self.post.clone();
        move || _ = inbox.try_send(Message::Notice)
    }

    /// Starts the thread that does an audit's jobs. Each outcome goes to the inbox.
    pub fn helper(&self) -> Result<mpsc::Sender<quorum::Job>> {
        let ((jobs, queue), inbox) = (mpsc::channel::<quorum::Job>(), self.post.clone());
        let work =
            move || queue.into_iter().try_for_each(|job| inbox.send(Message::Done(job.run())).ok());
        std::thread::Builder::new().name("audit".into()).spawn(work).map_err(Error::Thread)?;
        Ok(jobs)
    }

    pub fn routes(&self) -> Router {
        let (own, inbox) = (self.host, self.post.clone());
        let end = async move |Extension(net::Sender(host)), Json((ending, eras))| {
            (host == own).then_some(()).ok_or(StatusCode::FORBIDDEN)?;
            let (sender, outcome) = oneshot::channel();
            let sent = inbox.try_send(Message::Proposal(ending, eras, sender));
            sent.map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
            outcome.await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
        };
        let (client, zones) = (self.client.clone(), self.zones.clone());
        let connect = async move |Extension(net::Sender(host))| {
            for &to in zones.endpoints.values().flatten().filter(|_| host == own) {
                let client = client.clone();
                tokio::spawn(async move { client.get(to, PATH, PATIENCE).await });
            }
        };
        let notice = self.notice();
        let routes = Router::new()
            .route(PATH, post(answer).get(async move || notice()))
            .route(END, post(end).get(connect));
        routes.with_state((self.zones.clone(), self.post.clone())).merge(self.detour_routes())
    }

    /// Returns at once. The reply, if one comes, goes to the inbox.
    pub fn send(&self, request: Request, is_serving: bool) {
        let to = request.to();
        let places = &self.places[&to.zone][usize::from(to.seat)];
        let is_unanswered = places.is_unanswered.clone();
        if !is_serving && is_unanswered.load(Relaxed) {
            self.send_by_detour(&request);
        }
        let bulk = request.is_bulky().then(|| places.bulk.clone());
        let Some(place) = places.take(request.is_bulky(), request.is_examination()) else { return };
        let (client, zones, post) = (self.client.clone(), self.zones.clone(), self.post.clone());
        let waiting = self.waiting.clone();
        self.runtime.spawn(async move {
            drop(waiting);
            let body = zones.pack(&request)?;
            let endpoint = zones.endpoint(to)?;
            let reply = client.post_stream(endpoint, PATH, body, PATIENCE).await;
            let failure = reply.as_ref().err();
            is_unanswered.store(
                failure.is_some_and(|it| !matches!(it, net::Error::Refused { .. })),
                Relaxed,
            );
            let is_late =
                matches!(reply, Err(net::Error::TimedOut)) && to.zone == request.from().zone;
            if is_late && client.is_listening(endpoint, PATIENCE).await {
                return post.try_send(Message::Paused(to)).ok();
            }
            let reply = reply.ok()?;
            let turn = bulk.map(Semaphore::try_acquire_owned);
            let remind = async {
                loop {
                    let _ = post.try_send(Message::Arriving(to));
                    tokio::time::sleep(REMINDER).await;
                }
            };
            let reply = tokio::select! {
                biased;
                bytes = reply.bytes_unless_silent(PATIENCE) => unseal(&bytes.ok()?)?,
                never = remind, if request.is_examination() => never,
            };
            drop((place, turn));
            post.try_send(Message::Reply(reply)).ok()
        });
    }
}

async fn answer(
    State((zones, post)): State<(Arc<Zones>, Sender<Message>)>,
    Extension(sender): Extension<net::Sender>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let request = zones.unpack(&body, sender)?;
    let (sender, reply) = oneshot::channel();
    post.try_send(Message::Request(request, sender)).map_err(|_| StatusCode::TOO_MANY_REQUESTS)?;
    let reply = reply.await.map_err(|_| StatusCode::MISDIRECTED_REQUEST)?;
    seal(&reply).ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

/// A message's bytes and their checksum. None unless they read back as that message, since one wrong byte can tell
/// a peer to give up its disk, or that the plan has ended (rule 27).
fn seal<T: Serialize + DeserializeOwned + PartialEq>(message: &T) -> Option<Vec<u8>> {
    let mut bytes = postcard::to_stdvec(message).ok()?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    (unseal::<T>(&bytes)? == *message).then_some(bytes)
}

fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *checksum).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As a recorder sees it that knows this generation of host 0.
    fn zones(number: u32, generation: u32) -> Zones {
        let mut directory = net::Network::loopback().directory;
        let host = directory.hosts[&0].clone();
        directory.hosts.extend([(1, host.clone()), (2, host.clone())]);
        directory.hosts.insert(0, net::Host { generation, ..host });
        let seats = [0, 1, 2].map(|host| net::Endpoint { host, port: 3 });
        Zones { directory, endpoints: [(number, seats)].into() }
    }

    #[test]
    fn a_message_with_a_flipped_bit_is_not_heard() {
        let request: Request = postcard::from_bytes(&[0; 20]).unwrap();
        let sound = seal(&request).unwrap();
        assert_eq!(unseal(&sound), Some(request));
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unseal::<Request>(&bytes), None, "bit {bit}");
        }
    }

    #[test]
    fn an_examination_is_not_repeated_while_it_is_open_and_holds_up_no_short_question() {
        let places = Places::new();
        let open = places.take(true, true).unwrap();
        assert!(places.take(true, true).is_none() && places.take(false, false).is_some());
        drop(open);
        assert!(places.take(true, true).is_some());
    }

    #[test]
    fn a_message_that_is_encoded_wrongly_is_not_sent() {
        #[derive(PartialEq, Serialize, serde::Deserialize)]
        struct Forgetful(u8, #[serde(skip)] u8);
        assert!(seal(&Forgetful(1, 0)).is_some() && seal(&Forgetful(1, 1)).is_none());
    }

    #[test]
    fn a_recorder_answers_only_a_seats_own_host_that_knows_the_same_replacements() {
        // From seat 0 of zone 0, to itself.
        let request: Request = postcard::from_bytes(&[0; 20]).unwrap();
        let answered = |by: Zones, asker: Zones, host| {
            by.unpack(&asker.pack(&request).unwrap(), net::Sender(host))
        };
        assert_eq!(answered(zones(0, 1), zones(0, 1), 0), Ok(request.clone()));
        assert_eq!(answered(zones(0, 1), zones(0, 1), 1), Err(StatusCode::FORBIDDEN));
        assert_eq!(answered(zones(5, 1), zones(0, 1), 0), Err(StatusCode::FORBIDDEN));
        for asker in [zones(0, 0), zones(0, 2)] {
            assert_eq!(answered(zones(0, 1), asker, 0), Err(StatusCode::CONFLICT));
        }
    }
}
