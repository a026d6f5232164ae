//! The hosts at the other ends of a linker's socket. Only the cells of those that speak for an area get through.

use super::archive::{Archive, Order};
use super::datagram::{Address, Cipher, Message};
use super::socket::Socket;
use crate::Error;
use field::catalogue::LinkNetwork;
use field::{LinkCell, LinkHosts};
use net::linking::{Card, Notice, Register, Standing, Trust};
use net::{Credentials, Key};
use serde::de::DeserializeOwned;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

/// Between two rounds, in which names are looked up, unknown hosts are called, and one host is told all notices.
const ROUND: Duration = Duration::from_secs(1);
/// Hosts that are shut out are reported once they have been heard for so long, with no longer pause. A host that
/// has just been retired ends before that.
const PERSISTING: Duration = Duration::from_secs(5);

pub(super) struct Wire {
    credentials: Credentials,
    private_key: Key,
    card: Option<Card>,
    register: Register,
    archive: Archive,
    /// What the last linker had heard, until there is a plan to judge it by.
    kept: Vec<Notice>,
    /// The register's, when its notices were last stored and passed on.
    edition: u64,
    /// By the linker's numbers. This host is the first, and the others have shown their cards.
    peers: Vec<Peer>,
    hosts: LinkHosts,
    link_key: [u8; 32],
    open: Option<Socket>,
    next_round: Instant,
    /// The last host that was shut out, and when such hosts have been heard.
    abandoned: Option<(Address, Range<Instant>)>,
}

struct Peer {
    key: Key,
    address: Address,
    outgoing: Cipher,
    incoming: Cipher,
}

impl Peer {
    fn new(private: &Key, key: Key, address: Address) -> Self {
        let [outgoing, incoming] =
            [private.public(), key].map(|it| Cipher::between(private, &key, &it));
        Self { key, address, outgoing, incoming }
    }
}

fn decode<T: DeserializeOwned>(texts: &[String]) -> Result<Vec<T>, Error> {
    texts.iter().map(|it| serde_json::from_str(it).or(Err(Error::Undecodable))).collect()
}

impl Wire {
    pub fn new(dir: &Path, credentials: Credentials) -> Result<Self, Error> {
        let member = credentials.member.as_ref().ok_or(Error::Undecodable)?;
        let private_key = Key(blake3::derive_key("lockstep linker", &member.key.0));
        let (archive, kept) = Archive::open(dir).map_err(Error::Thread)?;
        Ok(Self {
            private_key,
            card: Card::of(private_key.public(), &credentials)?,
            register: Register::default(),
            archive,
            kept,
            edition: 0,
            peers: vec![Peer::new(&private_key, private_key.public(), Address::default())],
            hosts: LinkHosts { areas: vec![String::new()], ..LinkHosts::default() },
            link_key: member.link_key(),
            open: None,
            next_round: Instant::now(),
            abandoned: None,
            credentials,
        })
    }

    pub fn hosts(&self) -> &LinkHosts {
        &self.hosts
    }

    pub fn abandoned(&self) -> Option<String> {
        let persists = |it: &&(_, Range<Instant>)| {
            it.1.end.elapsed() < PERSISTING && it.1.end - it.1.start >= PERSISTING
        };
        let ((name, port), _) = self.abandoned.as_ref().filter(persists)?;
        Some(format!("{}, port {port}", trace::excerpt(name).escape_debug()))
    }

    /// Goes by the catalogue's network, and returns whether there is one.
    pub fn follow(&mut self, next: Option<&LinkNetwork>) -> Result<bool, Error> {
        self.open.take_if(|it| next.is_none_or(|next| next.listen != it.network.listen));
        let Some(next) = next else { return Ok(false) };
        let socket = match &mut self.open {
            Some(socket) if socket.network == *next => return Ok(true),
            Some(socket) => socket,
            closed => closed.insert(Socket::bind(next, self.link_key)?),
        };
        socket.network.clone_from(next);
        let plans = decode::<Trust>(&next.trust)?;
        self.peers[0].address.clone_from(&socket.own);
        self.hosts.areas[0].clone_from(&plans.first().ok_or(Error::Undecodable)?.area);
        self.register.follow(plans, &self.credentials);
        self.kept.drain(..).chain(decode(&next.notices)?).for_each(|it| self.register.hear(&it));
        self.archive.order(Order::Watch(self.hosts.areas[0].clone(), next.moves.clone()));
        self.next_round = Instant::now();
        Ok(true)
    }

    /// Waits for a period at most.
    pub fn receive(&mut self) -> Vec<LinkCell> {
        let Some(mut socket) = self.open.take() else { return Vec::new() };
        if Instant::now() >= self.next_round {
            self.make_round(&mut socket);
        }
        self.archive.news.try_iter().for_each(|it| self.register.hear(&it));
        let messages = socket.receive().into_iter();
        let cells = messages.filter_map(|(from, it)| self.hear(&mut socket, from, it)).collect();
        if std::mem::replace(&mut self.edition, self.register.edition) != self.edition {
            self.hosts.incarnations = self.register.incarnations();
            self.archive.order(Order::Keep(self.register.notices()));
            self.others().for_each(|it| self.tell_notices(&mut socket, &it.address));
        }
        self.open = Some(socket);
        cells
    }

    pub fn send(&mut self, &(host, ref cell): &LinkCell) {
        if let (true, Some(socket)) = (self.speaks(host), &mut self.open) {
            let Peer { address, outgoing, .. } = &self.peers[host];
            socket.send(address, &Message::Cell(self.peers[0].key, outgoing.encrypt(cell.clone())));
        }
    }

    fn speaks(&self, host: usize) -> bool {
        host == 0
            || self.register.standing(&self.peers[host].key)
                == Standing::Speaks(&self.hosts.areas[host])
    }

    fn others(&self) -> impl Iterator<Item = &Peer> {
        (1..self.peers.len()).filter(|&it| self.speaks(it)).map(|it| &self.peers[it])
    }

    fn make_round(&mut self, socket: &mut Socket) {
        self.next_round = Instant::now() + ROUND;
        socket.look_up();
        for address in socket.network.peers.clone() {
            if address != socket.own && self.others().all(|it| it.address != address) {
                socket.call(&address);
            }
        }
        let any = rand::seq::IteratorRandom::choose(self.others(), &mut rand::rng());
        any.inspect(|it| self.tell_notices(socket, &it.address));
    }

    fn tell_notices(&self, socket: &mut Socket, to: &Address) {
        self.register.notices().into_iter().for_each(|it| socket.send(to, &Message::Notice(it)));
    }

    fn hear(&mut self, socket: &mut Socket, from: Address, message: Message) -> Option<LinkCell> {
        match message {
            Message::Call => {
                self.tell_notices(socket, &from);
                socket.send(
                    &from,
                    &Message::Introduction(self.hosts.areas[0].clone(), self.card.clone()?),
                );
            }
            Message::Introduction(area, card) => {
                let (key, is_linked) = (card.key, self.register.incarnations().contains_key(&area));
                self.register.hear(&Notice::Card(area, card));
                if !self.number(key, &from).is_some_and(|it| self.speaks(it)) && is_linked {
                    self.shut_out(from);
                }
            }
            Message::Notice(notice) => self.register.hear(&notice),
            Message::Cell(key, mut sealed) => match self.number(key, &from) {
                Some(host) => {
                    let cell = self.peers[host].incoming.decrypt(&mut sealed)?;
                    if self.speaks(host) {
                        self.peers[host].address = from;
                        return Some((host, cell.to_vec()));
                    }
                    // It may have the notice that lets it in again.
                    socket.call(&from);
                    self.shut_out(from);
                }
                None => socket.call(&from),
            },
        }
        None
    }

    fn shut_out(&mut self, host: Address) {
        let (now, last) = (Instant::now(), self.abandoned.take().map(|it| it.1));
        let since = last.filter(|it| now - it.end < PERSISTING).map_or(now, |it| it.start);
        self.abandoned = Some((host, since..now));
    }

    /// None unless the register has its card.
    fn number(&mut self, key: Key, address: &Address) -> Option<usize> {
        match (self.peers.iter().position(|it| it.key == key), self.register.standing(&key)) {
            (Some(1..), Standing::Unknown) => None,
            (None, Standing::Speaks(area)) => {
                self.hosts.areas.push(area.into());
                self.peers.push(Peer::new(&self.private_key, key, address.clone()));
                Some(self.peers.len() - 1)
            }
            (known, _) => known,
        }
    }
}

#[cfg(test)]
mod tests;
