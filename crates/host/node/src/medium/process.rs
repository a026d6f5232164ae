//! The medium's process: one thread, a timer and its sockets.

use super::locator;
use super::outlets::{BUFFER_BYTES, Outlets};
use super::throng::{Throng, next_look};
use super::{Boot, Config, MAX_LOOPBACK_DATAGRAM, Medium, Rest};
use crate::Error;
use crate::clock::{Timer, now_ns, sleep_until, timespec};
use crate::fault::{self, Fault};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::SystemTime;

/// The most datagrams that a refresh waits for after a sleep or a stall.
const MAX_BACKLOG: usize = 1_024;

/// A timer that is only this late has kept nothing waiting.
const LATE_NS: u64 = super::MILLISECOND_NS / 2;

/// The kernel moves a medium towards the core of the one that wakes it. So many on one machine would queue for a few
/// cores while others idle (journal/crowded-machines.md).
const MANY_PEERS: usize = 12;

const SECOND_NS: u64 = 1_000 * super::MILLISECOND_NS;

/// Serves the segment until the process is ended or the host is replaced.
pub fn run(config: Config) -> Result<(), Error> {
    run_after(config, || ())
}

/// The same, but it opens its ports, and then takes no socket until the `gate` lets it.
pub fn run_after(config: Config, gate: impl FnOnce()) -> Result<(), Error> {
    let started_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
    let mut medium = Medium::open(&config, Boot { started_ns, nonce: rand::random() })?;
    fault::watch_code()?;
    medium.prepare_handshakes();
    gate();
    let address = config.listen;
    let failed = |cause| Error::Socket { address, cause };
    let socket = bind(address).map_err(failed)?;
    let bound = socket.local_addr().map_err(failed)?;
    medium.note_buffer(socket_recv_buffer_size(&socket).unwrap_or(0));
    let mut timer = Timer::new(config.clock);
    let located = locator::spawn(&config).map_err(Error::Thread)?;
    // Within one host, a hop is so short that a dense group's rate would show any wait.
    let is_networked = config.peers.iter().any(|it| it.endpoint.host != config.endpoint.host);
    let may_gather = is_networked || config.peers.len() >= MANY_PEERS;
    drop(config);
    let mut outlets = Outlets::new(address.ip());
    // One byte more, so that a longer datagram is not cut down to an authentic one.
    let mut datagram = [0; MAX_LOOPBACK_DATAGRAM + 1];
    let (mut rest, mut second) = (Rest::NONE, 0);
    let mut throng = Throng::new(field::is_small_machine());
    loop {
        let mut now = now_ns();
        if std::mem::replace(&mut second, now / SECOND_NS) != second {
            let listens = socket.local_addr().is_ok_and(|it| it == bound);
            Fault::Tables.unless(listens && outlets.are_intact(address.ip()))?;
        }
        let mut wire = |to, datagram: &[u8]| outlets.send(to, datagram);
        let due = timer.next_ns(now.max(rest.until_ns));
        let gather_ns = throng.gather_ns(now).filter(|_| may_gather);
        let mut take = |now| {
            let arrival = socket.recv(&mut datagram).inspect(|_| throng.note_arrival());
            arrival.map(|length| medium.receive(now, &datagram[..length], &mut wire)).is_ok()
        };
        let listens = now < due.min(rest.deaf_from_ns);
        while now < due.min(rest.deaf_from_ns) {
            match (take(now), gather_ns) {
                (true, _) => {}
                (false, Some(gather_ns)) => sleep_until(next_look(now, gather_ns, due)),
                (false, None) => wait(&socket, due - now).map_err(failed)?,
            }
            now = now_ns();
        }
        // A late medium reads before it sends, or it would send again what has long arrived.
        if rest.deaf_from_ns < due || !listens || gather_ns.is_some() || now > due + LATE_NS {
            if now < due {
                sleep_until(due);
                now = now_ns();
            }
            (0..MAX_BACKLOG).all(|_| take(now));
        }
        located.try_iter().for_each(|station| medium.locate(station));
        medium.refresh(now, &mut wire)?;
        rest = medium.rest(now);
    }
}

pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    set_socket_recv_buffer_size(&socket, BUFFER_BYTES)?;
    Ok(socket)
}

fn wait(socket: &UdpSocket, at_most_ns: u64) -> io::Result<()> {
    let mut readable = [PollFd::new(socket, PollFlags::IN)];
    retry_on_intr(|| poll(&mut readable, Some(&timespec(at_most_ns))))?;
    Ok(())
}
