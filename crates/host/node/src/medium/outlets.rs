//! A sending socket for each peer.
//!
//! The kernel holds datagrams for an address that does not answer ARP, and charges them to their
//! socket. A few powered-off peers would fill a shared one, and stop the traffic to all others.

use rustc_hash::FxHashMap;
use rustix::net::sockopt::set_socket_send_buffer_size;
use std::collections::hash_map::Entry;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// What a socket asks for. The kernel may grant less, which only makes loss more likely.
pub(super) const BUFFER_BYTES: usize = 4 << 20;

pub struct Outlets {
    from: IpAddr,
    sockets: FxHashMap<SocketAddr, UdpSocket>,
}

impl Outlets {
    pub fn new(from: IpAddr) -> Self {
        net::open_files();
        Self { from, sockets: FxHashMap::default() }
    }

    /// Whether each socket still leads where it should.
    pub fn are_intact(&self, from: IpAddr) -> bool {
        let leads_there = |to: &SocketAddr| {
            let peer = self.sockets.get(to).and_then(|it| it.peer_addr().ok());
            peer.is_some_and(|it| {
                it.port() == to.port()
                    && (to.ip().is_unspecified()
                        || it.ip().to_canonical() == to.ip().to_canonical())
            })
        };
        self.from == from && self.sockets.keys().all(leads_there)
    }

    /// A datagram that cannot be sent is lost like any other.
    pub fn send(&mut self, to: SocketAddr, datagram: &[u8]) {
        let socket = match self.sockets.entry(to) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => match connect(self.from, to) {
                Ok(socket) => new.insert(socket),
                Err(_) => return,
            },
        };
        match socket.send(datagram).map_err(|error| error.kind()) {
            Ok(_) | Err(ErrorKind::WouldBlock) => {}
            // That is about an earlier datagram, and the peer may be back.
            Err(ErrorKind::ConnectionRefused | ErrorKind::HostUnreachable) => {
                let _ = socket.send(datagram);
            }
            // This machine may have lost the address that the socket sends from.
            Err(_) => drop(self.sockets.remove(&to)),
        }
    }
}

fn connect(from: IpAddr, to: SocketAddr) -> io::Result<UdpSocket> {
    // No peer looks at a datagram's source, so it need not be of the family that this medium listens on.
    let from = match to {
        _ if to.is_ipv4() == from.is_ipv4() => from,
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((from, 0))?;
    socket.set_nonblocking(true)?;
    set_socket_send_buffer_size(&socket, BUFFER_BYTES)?;
    socket.connect(to).map(|()| socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_medium_sends_to_a_peer_of_the_other_address_family() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(std::time::Duration::from_secs(20))).unwrap();
        Outlets::new(Ipv6Addr::LOCALHOST.into()).send(peer.local_addr().unwrap(), b"cell");
        assert_eq!(peer.recv(&mut [0; 8]).unwrap(), 4);
    }
}
