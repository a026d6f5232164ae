//! The linker's process: a driver, and the UDP socket by which its cells reach other hosts' linkers.
//!
//! A datagram is a random nonce, and then, encrypted, its sender's address and one cell. A recorded datagram can
//! only repeat old ticks with their old times. So linkers need no handshake, and may be of different plans.

use crate::Error;
use crate::clock::timespec;
use crate::medium::Outlets;
use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit};
use field::catalogue::LinkNetwork;
use field::{Driver, LinkCell};
use rustix::event::{PollFd, PollFlags, poll};
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::time::{Duration, Instant};

/// The longest between two samples of the output cells.
const PERIOD: Duration = Duration::from_millis(4);
/// The same while the host has no link.
const IDLE_PERIOD: Duration = Duration::from_millis(20);
/// How long it waits for its first catalogue.
const CATALOGUE: Duration = Duration::from_secs(60);
/// Between two look-ups of the peers' names.
const LOOK_UP: Duration = Duration::from_secs(1);
/// Between two signs of life to its supervisor.
const BEAT: Duration = Duration::from_millis(200);
/// The most datagrams that one turn reads.
const BURST: usize = 256;
const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;
const MAX_DATAGRAM: usize = 1_500;

type Address = (String, u16);

/// Serves the host whose data is in `dir`, through all its plans, until the process is ended. It writes a byte to stdout
/// at each beat.
pub fn run(dir: &Path) -> Result<(), Error> {
    let (mut driver, mut open) = (open_driver(dir)?, None::<Wire>);
    let mut next_beat = Instant::now();
    loop {
        if Instant::now() >= next_beat {
            next_beat = Instant::now() + BEAT;
            beat();
        }
        open.take_if(|it| {
            Some(&it.network) != driver.link_network() && !it.follow(driver.link_network())
        });
        if open.is_none() {
            open = driver.link_network().map(Wire::bind).transpose()?;
        }
        let Some(wire) = &mut open else {
            std::thread::sleep(IDLE_PERIOD);
            driver.exchange_links(&[], 0)?;
            continue;
        };
        wire.look_up();
        let arrived = wire.receive();
        driver.exchange_links(&arrived, wire.hosts.len())?.iter().for_each(|it| wire.send(it));
    }
}

/// A supervisor that stands still must not hold up the links.
fn beat() {
    let out = std::io::stdout();
    if poll(&mut [PollFd::new(&out, PollFlags::OUT)], Some(&timespec(0))) == Ok(1) {
        let _ = rustix::io::write(&out, &[0]);
    }
}

/// The supervisor starts this process before it has replaced any earlier catalogue.
fn open_driver(dir: &Path) -> Result<Driver, field::Error> {
    let began = Instant::now();
    loop {
        match Driver::open_linker(dir) {
            Err(_) if began.elapsed() < CATALOGUE => std::thread::sleep(IDLE_PERIOD),
            outcome => return outcome,
        }
    }
}

struct Wire {
    own: Address,
    network: LinkNetwork,
    cipher: Aes256GcmSiv,
    socket: UdpSocket,
    outlets: Outlets,
    /// By the linker's numbers: those of the plan, and any other that has sent a true datagram.
    hosts: Vec<(Address, Option<SocketAddr>)>,
    looked_up: Instant,
}

impl Wire {
    fn bind(network: &LinkNetwork) -> Result<Self, Error> {
        let failed = |cause| Error::Socket { address: network.listen, cause };
        let socket = crate::medium::bind(network.listen).map_err(failed)?;
        let mut wire = Self {
            network: network.clone(),
            cipher: Aes256GcmSiv::new(&network.key.into()),
            own: (network.own.0.clone(), socket.local_addr().map_err(failed)?.port()),
            socket,
            outlets: Outlets::new(network.listen.ip()),
            hosts: Vec::new(),
            looked_up: Instant::now(),
        };
        wire.follow(Some(network));
        Ok(wire)
    }

    /// Takes a new plan's peers. Returns false if that plan needs another socket or key.
    fn follow(&mut self, next: Option<&LinkNetwork>) -> bool {
        let same = next.filter(|it| (it.listen, it.key) == (self.network.listen, self.network.key));
        let Some(next) = same else { return false };
        [&self.own.clone()].into_iter().chain(&next.peers).for_each(|it| _ = self.number(it));
        self.network.clone_from(next);
        true
    }

    fn number(&mut self, address: &Address) -> usize {
        self.hosts.iter().position(|it| it.0 == *address).unwrap_or_else(|| {
            self.hosts.push((address.clone(), locate(address)));
            self.hosts.len() - 1
        })
    }

    /// A name that cannot be looked up keeps its last address.
    fn look_up(&mut self) {
        if self.looked_up.elapsed() >= LOOK_UP {
            self.looked_up = Instant::now();
            self.hosts.iter_mut().for_each(|(address, found)| *found = locate(address).or(*found));
        }
    }

    /// Waits for a period at most.
    fn receive(&mut self) -> Vec<LinkCell> {
        // An interrupted wait is only a shorter one.
        let _ = poll(
            &mut [PollFd::new(&self.socket, PollFlags::IN)],
            Some(&timespec(PERIOD.as_nanos() as u64)),
        );
        let (mut datagram, mut cells) = ([0; MAX_DATAGRAM], Vec::new());
        for _ in 0..BURST {
            let Ok((length, from)) = self.socket.recv_from(&mut datagram) else { break };
            if let Some((address, cell)) = decrypt(&self.cipher, &mut datagram[..length]) {
                let host = self.number(&address);
                self.hosts[host]
                    .1
                    .get_or_insert(SocketAddr::new(from.ip().to_canonical(), address.1));
                cells.push((host, cell.to_vec()));
            }
        }
        cells
    }

    fn send(&mut self, (host, cell): &LinkCell) {
        if let Some(&(_, Some(to))) = self.hosts.get(*host) {
            self.outlets.send(to, &encrypt(&self.cipher, &self.own, cell));
        }
    }
}

/// It never waits for the name service.
fn locate((name, port): &Address) -> Option<SocketAddr> {
    Some(SocketAddr::new(net::AddressBook::default().best(name)?, *port))
}

fn encrypt(cipher: &Aes256GcmSiv, sender: &Address, cell: &[u8]) -> Vec<u8> {
    let mut text = postcard::to_stdvec(sender).expect("a vector has room");
    text.extend(cell);
    let nonce: [u8; NONCE_BYTES] = rand::random();
    let tag = cipher.encrypt_inout_detached(&nonce.into(), &[], (&mut text[..]).into());
    [&nonce[..], &text, &tag.expect("a cell is short")].concat()
}

fn decrypt<'a>(cipher: &Aes256GcmSiv, datagram: &'a mut [u8]) -> Option<(Address, &'a [u8])> {
    let (&mut nonce, rest) = datagram.split_first_chunk_mut::<NONCE_BYTES>()?;
    let (text, &mut tag) = rest.split_last_chunk_mut::<TAG_BYTES>()?;
    cipher.decrypt_inout_detached(&nonce.into(), &[], (&mut *text).into(), &tag.into()).ok()?;
    postcard::take_from_bytes(text).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_opens_only_unchanged_and_under_its_railways_key() {
        let [own, other] = [1, 2].map(|it| Aes256GcmSiv::new(&[it; 32].into()));
        let sender = ("north".to_owned(), 7400);
        let datagram = encrypt(&own, &sender, b"cell");
        assert_eq!(decrypt(&own, &mut datagram.clone()), Some((sender, &b"cell"[..])));
        assert_eq!(decrypt(&other, &mut datagram.clone()), None);
        for at in 0..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[at] ^= 1;
            assert_eq!(decrypt(&own, &mut damaged), None);
            assert_eq!(decrypt(&own, &mut datagram.clone()[..at]), None);
        }
    }
}
