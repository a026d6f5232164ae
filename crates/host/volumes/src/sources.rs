//! The places that may have a copy of a volume: directories, and hosts' supervisors.

use crate::file::{Name, Volume};
use crate::{Error, Shelf};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// `POST`, to a supervisor: see [`serve`]. The first is for clients, and the second for hosts.
pub const ROUTE: &str = "/v1/plan/volume";
pub const PEER_ROUTE: &str = "/peer/plan/volume";

/// The most bytes in one answer, and how long its host may be silent.
const PIECE_BYTES: u64 = 1 << 20;
const LIMIT: Duration = Duration::from_secs(5);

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
    /// The place in `hosts` of the one that last had what was asked for.
    favourite: Arc<AtomicUsize>,
    given_up: BTreeSet<Name>,
    floor: u64,
    /// The tick from which outputs are wanted.
    outputs_from: u64,
}

struct Caller {
    network: net::Network,
    client: OnceLock<Result<(net::Client, tokio::runtime::Runtime), String>>,
}

impl Caller {
    fn ask(&self, host: u32, question: &Question) -> Result<Option<net::Bytes>, net::Error> {
        let connect = || {
            let client = net::Client::new(&self.network).map_err(|it| it.to_string())?;
            Ok((client, net::runtime().map_err(|it| it.to_string())?))
        };
        let (client, runtime) = self
            .client
            .get_or_init(connect)
            .as_ref()
            .map_err(|it| net::Error::Broken(it.clone()))?;
        let route = if self.network.credentials.member.is_some() { PEER_ROUTE } else { ROUTE };
        let body = postcard::to_stdvec(question).expect("a vector has room");
        let reply = client.post_stream(net::Endpoint::supervisor(host), route, body, LIMIT);
        match runtime.block_on(async { reply.await?.bytes_unless_silent(LIMIT).await }) {
            Err(net::Error::Refused { status: 404, .. }) => Ok(None),
            answer => answer.map(Some),
        }
    }

    fn read(
        &self,
        (host, copy): (u32, usize),
        name: Name,
        bytes: &Range<u64>,
    ) -> Result<Option<Vec<u8>>, net::Error> {
        let mut all = Vec::new();
        loop {
            let rest = bytes.start + all.len() as u64..bytes.end;
            let Some(piece) = self.ask(host, &Question::Bytes { name, bytes: rest, copy })? else {
                return Ok(None);
            };
            all.extend_from_slice(&piece);
            if (piece.len() as u64) < PIECE_BYTES {
                return Ok(Some(all));
            }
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

    /// Adds the hosts of a network, none of which is asked until [`Self::on`] names it.
    pub fn over(self, network: &net::Network) -> Self {
        let caller = Caller { network: network.clone(), client: OnceLock::new() };
        Self { caller: Some(caller.into()), ..self }
    }

    /// The same shelves, and then these hosts.
    pub fn on(&self, hosts: impl IntoIterator<Item = u32>) -> Self {
        Self { hosts: hosts.into_iter().collect(), favourite: Arc::default(), ..self.clone() }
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

    fn hosts(&self) -> impl Iterator<Item = (usize, u32, &Caller)> {
        let places = (0..self.hosts.len()).cycle().skip(self.favourite.load(Relaxed));
        let places = places.take(self.hosts.len());
        places.filter_map(|place| Some((place, self.hosts[place], self.caller.as_deref()?)))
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
        for (place, host, caller) in self.hosts() {
            for copy in 0.. {
                match caller.read((host, copy), name, &bytes).map(|it| it.map(&mut accept)) {
                    Ok(Some(Some(found))) => {
                        self.favourite.store(place, Relaxed);
                        return Ok(found);
                    }
                    Ok(Some(None)) => continue,
                    Ok(None) => {}
                    Err(cause) => failure = Error::Unreachable { name, cause },
                }
                break;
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
