//! The places that may have a copy of a volume: directories, and hosts' supervisors.

use crate::file::{Name, Volume};
use crate::{Error, Shelf};
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// `POST`, to a supervisor: see [`serve`]. The first is for clients, and the second for hosts.
pub const ROUTE: &str = "/v1/plan/volume";
pub const PEER_ROUTE: &str = "/peer/plan/volume";

/// The most bytes in one answer, and how long its host may be silent.
const PIECE_BYTES: u64 = 1 << 20;
const LIMIT: Duration = Duration::from_secs(5);
/// The next host is asked too after this, and twice what the last answer took to begin.
const HEDGE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
enum Question {
    /// `copy` counts those that the host has.
    Bytes { name: Name, bytes: Range<u64>, copy: usize },
}

/// A host's answer to a request for [`ROUTE`]. None if it has no such copy.
pub fn serve(shelves: &[Shelf], request: &[u8]) -> Option<Vec<u8>> {
    let Question::Bytes { name, bytes, copy } = postcard::from_bytes(request).ok()?;
    let piece = bytes.start..bytes.end.min(bytes.start.saturating_add(PIECE_BYTES));
    read(shelves.iter().filter(|it| it.has(name)).nth(copy)?, name, piece)
}

/// As much of `bytes` as the file has.
fn read(shelf: &Shelf, name: Name, bytes: Range<u64>) -> Option<Vec<u8>> {
    let file = File::open(shelf.path(name)).ok()?;
    let length = bytes.end.min(file.metadata().ok()?.len()).saturating_sub(bytes.start);
    let mut found = vec![0; length as usize];
    file.read_exact_at(&mut found, bytes.start).ok().map(|()| found)
}

/// Its calls block. Clones share their connections.
#[derive(Clone, Default)]
pub struct Sources {
    shelves: Vec<Shelf>,
    hosts: Vec<u32>,
    caller: Option<Arc<Caller>>,
    /// The host that last had what was asked for.
    favourite: Arc<AtomicU32>,
    given_up: BTreeSet<Name>,
    floor: u64,
    /// The tick from which outputs are wanted.
    outputs_from: u64,
}

struct Caller {
    network: net::Network,
    client: OnceLock<Result<(net::Client, tokio::runtime::Runtime), String>>,
    /// What the last answer took to begin.
    delay_ms: AtomicU64,
}

/// A host, and which of its copies.
type Place = (u32, usize);

impl Caller {
    /// These bytes of a copy, from the first of `places` to answer, with that one's position. So a silent
    /// host holds up nobody while another has the volume. None if it has no such copy.
    fn read(
        &self,
        places: &[Place],
        name: Name,
        bytes: &Range<u64>,
    ) -> (usize, Result<Option<Vec<u8>>, net::Error>) {
        let connect = || {
            let client = net::Client::new(&self.network).map_err(|it| it.to_string())?;
            Ok((client, net::runtime().map_err(|it| it.to_string())?))
        };
        let (client, runtime) = match self.client.get_or_init(connect) {
            Ok(both) => both,
            Err(cause) => return (0, Err(net::Error::Broken(cause.clone()))),
        };
        let route = if self.network.credentials.member.is_some() { PEER_ROUTE } else { ROUTE };
        let ask = async |at: usize, from: u64| {
            let ((host, copy), began) = (places[at], Instant::now());
            let question = Question::Bytes { name, bytes: from..bytes.end, copy };
            let body = postcard::to_stdvec(&question).expect("a vector has room");
            let reply =
                client.post_stream(net::Endpoint::supervisor(host), route, body, LIMIT).await;
            if reply.is_ok() {
                self.delay_ms.store(began.elapsed().as_millis() as u64, Relaxed);
            }
            (at, reply)
        };
        let first = async {
            let hedge = HEDGE + 2 * Duration::from_millis(self.delay_ms.load(Relaxed));
            let mut open = FuturesUnordered::new();
            loop {
                open.extend((open.len() < places.len()).then(|| ask(open.len(), bytes.start)));
                if let Ok(Some(answer)) = timeout(hedge, open.next()).await {
                    break answer;
                }
            }
        };
        let (at, mut reply) = runtime.block_on(first);
        let rest = async {
            let mut all = Vec::new();
            loop {
                let piece = reply?.bytes_unless_silent(LIMIT).await?;
                all.extend_from_slice(&piece);
                if (piece.len() as u64) < PIECE_BYTES {
                    return Ok(all);
                }
                (_, reply) = ask(at, bytes.start + all.len() as u64).await;
            }
        };
        match runtime.block_on(rest) {
            Err(net::Error::Refused { status: 404, .. }) => (at, Ok(None)),
            answer => (at, answer.map(Some)),
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        // A name look-up that hangs must not hold up the caller, which may be async code.
        if let Some(Ok((_, runtime))) = self.client.take() {
            runtime.shutdown_background();
        }
    }
}

impl Sources {
    pub fn new(shelves: impl IntoIterator<Item = Shelf>) -> Self {
        Self { shelves: shelves.into_iter().collect(), ..Self::default() }
    }

    /// Of the volumes on its own shelves.
    pub fn names(&self) -> BTreeSet<Name> {
        self.shelves.iter().flat_map(Shelf::names).collect()
    }

    /// Adds the hosts of a network, none of which is asked until [`Self::on`] names it.
    pub fn over(self, network: &net::Network) -> Self {
        let caller =
            Caller { network: network.clone(), client: OnceLock::new(), delay_ms: 0.into() };
        Self { caller: Some(caller.into()), ..self }
    }

    /// The same shelves, and then these hosts.
    pub fn on(&self, hosts: impl IntoIterator<Item = u32>) -> Self {
        let hosts = Vec::from_iter(hosts);
        let favourite = Arc::new(hosts.first().copied().unwrap_or(0).into());
        Self { hosts, favourite, ..self.clone() }
    }

    /// The same, but a fetch goes on without these volumes, which are lost.
    pub fn giving_up(&self, lost: BTreeSet<Name>) -> Self {
        Self { given_up: lost, ..self.clone() }
    }

    /// The same, but a fetch leaves out what is below this floor.
    pub fn above(&self, floor: u64) -> Self {
        Self { floor, ..self.clone() }
    }

    /// The same, but a copy will do that lacks the outputs below this tick.
    pub fn pruned_below(&self, tick: u64) -> Self {
        Self { outputs_from: tick, ..self.clone() }
    }

    pub(crate) fn is_enough(&self, copy: &Volume) -> bool {
        copy.pruned_outputs().all(|it| it.next <= self.outputs_from)
    }

    pub(crate) fn has_given_up(&self, name: Name) -> bool {
        name.is_below(self.floor) || self.given_up.contains(&name)
    }

    /// What `accept` makes of these bytes of the first copy that it finds sound.
    pub(crate) fn find<T>(
        &self,
        name: Name,
        bytes: Range<u64>,
        mut accept: impl FnMut(Vec<u8>) -> Option<T>,
    ) -> Result<T, Error> {
        let copies = self.shelves.iter().filter_map(|shelf| read(shelf, name, bytes.clone()));
        if let Some(found) = copies.into_iter().find_map(&mut accept) {
            return Ok(found);
        }
        let mut failure = Error::Lost(name);
        let Some(caller) = &self.caller else { return Err(failure) };
        let mut places = Vec::from_iter(self.hosts.iter().map(|&host| (host, 0)));
        places.sort_by_key(|it| it.0 != self.favourite.load(Relaxed));
        while !places.is_empty() {
            let (at, answer) = caller.read(&places, name, &bytes);
            let (host, copy) = places.remove(at);
            match answer.map(|it| it.map(&mut accept)) {
                Ok(Some(Some(found))) => {
                    self.favourite.store(host, Relaxed);
                    return Ok(found);
                }
                Ok(Some(None)) => places.insert(0, (host, copy + 1)),
                Ok(None) => {}
                Err(cause) => failure = Error::Unreachable { name, cause },
            }
        }
        Err(failure)
    }

    /// A copy that lacks outputs which are wanted is given only if no other is found.
    pub fn volume(&self, name: Name) -> Result<Volume, Error> {
        let mut pruned = None;
        let whole = self.find(name, 0..u64::MAX, |file| {
            pruned = Some(Volume::check(file).filter(|it| it.name() == name)?);
            pruned.take_if(|it| self.is_enough(it))
        });
        whole.or_else(|error| pruned.ok_or(error))
    }
}
