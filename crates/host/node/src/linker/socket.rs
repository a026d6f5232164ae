//! Sends and receives a linker's messages, by the names and ports of hosts.

use super::datagram::{Address, Cipher, Message};
use crate::Error;
use crate::clock::timespec;
use crate::medium::Outlets;
use field::catalogue::LinkNetwork;
use rustix::event::{PollFd, PollFlags, poll};
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

/// The longest between two samples of the output cells.
const PERIOD: Duration = Duration::from_millis(4);
/// The least between two calls to one address.
const CALL_PAUSE: Duration = Duration::from_millis(100);
/// The most datagrams that one turn reads.
const BURST: usize = 256;
const MAX_DATAGRAM: usize = 1 << 14;

pub(super) struct Socket {
    pub network: LinkNetwork,
    pub own: Address,
    cipher: Cipher,
    inlet: UdpSocket,
    outlets: Outlets,
    places: HashMap<Address, Place>,
}

struct Place {
    /// Each gets every datagram, so one that is dead does no harm.
    found: Vec<IpAddr>,
    called: Option<Instant>,
}

impl Socket {
    pub fn bind(network: &LinkNetwork, key: [u8; 32]) -> Result<Self, Error> {
        let failed = |cause| Error::Socket { address: network.listen, cause };
        let inlet = crate::medium::bind(network.listen).map_err(failed)?;
        Ok(Self {
            network: network.clone(),
            own: (network.own.0.clone(), inlet.local_addr().map_err(failed)?.port()),
            cipher: Cipher::new(key),
            inlet,
            outlets: Outlets::new(network.listen.ip()),
            places: HashMap::new(),
        })
    }

    /// Waits for a period at most, and gives each message with its sender.
    pub fn receive(&mut self) -> Vec<(Address, Message)> {
        // An interrupted wait is only a shorter one.
        let _ = poll(
            &mut [PollFd::new(&self.inlet, PollFlags::IN)],
            Some(&timespec(PERIOD.as_nanos() as u64)),
        );
        let (mut datagram, mut messages) = ([0; MAX_DATAGRAM], Vec::new());
        for _ in 0..BURST {
            let Ok((length, from)) = self.inlet.recv_from(&mut datagram) else { break };
            if let Some((address, message)) = self.cipher.unpack(&mut datagram[..length]) {
                let found = &mut self.place(&address).found;
                found.extend(found.is_empty().then(|| from.ip().to_canonical()));
                messages.push((address, message));
            }
        }
        messages
    }

    /// It never waits for the name service.
    fn place(&mut self, address: &Address) -> &mut Place {
        let new =
            || Place { found: net::addresses_of(&address.0).unwrap_or_default(), called: None };
        self.places.entry(address.clone()).or_insert_with(new)
    }

    /// A name that cannot be looked up keeps its last addresses.
    pub fn look_up(&mut self) {
        for ((name, _), place) in &mut self.places {
            net::addresses_of(name).into_iter().for_each(|found| place.found = found);
        }
    }

    pub fn call(&mut self, address: &Address) {
        let called = &mut self.place(address).called;
        if called.is_none_or(|it| it.elapsed() >= CALL_PAUSE) {
            *called = Some(Instant::now());
            self.send(address, &Message::Call);
        }
    }

    pub fn send(&mut self, to: &Address, message: &Message) {
        let datagram = self.cipher.pack(&self.own, message);
        for address in self.place(to).found.clone() {
            self.outlets.send(SocketAddr::new(address, to.1), &datagram);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_reaches_a_name_whose_first_address_is_dead() {
        let (trust, notices, moves, own, peers) = Default::default();
        let listen = "127.0.0.2:0".parse().unwrap();
        let network = LinkNetwork { trust, notices, moves, listen, own, peers };
        let mut socket = Socket::bind(&network, [1; 32]).unwrap();
        let (own, found) = (socket.own.clone(), vec![[127, 0, 0, 1].into(), listen.ip()]);
        socket.places.insert(own.clone(), Place { found, called: None });
        socket.call(&own);
        let arrived = (0..5_000).find_map(|_| socket.receive().pop());
        assert_eq!(arrived, Some((own, Message::Call)));
    }
}
