//! The medium's process: one thread, a timer and its sockets.

use super::locator;
use super::outlets::{BUFFER_BYTES, Outlets};
use super::{Boot, Config, Ear, MAX_LOOPBACK_DATAGRAM, Medium};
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
    let buffer_bytes = socket_recv_buffer_size(&socket).unwrap_or(0);
    medium.note_buffer(buffer_bytes);
    let mut timer = Timer::new(config.clock);
    let located = locator::spawn(&config).map_err(Error::Thread)?;
    medium.watch_load()?;
    let mut ear = Ear::new(&config, buffer_bytes);
    drop(config);
    let mut outlets = Outlets::new(address.ip());
    // One byte more, so that a longer datagram is not cut down to an authentic one.
    let mut datagram = [0; MAX_LOOPBACK_DATAGRAM + 1];
    let mut second = 0;
    loop {
        let mut now = now_ns();
        if std::mem::replace(&mut second, now / SECOND_NS) != second {
            let listens = socket.local_addr().is_ok_and(|it| it == bound);
            Fault::Tables.unless(listens && outlets.are_intact(address.ip()))?;
        }
        timer.drop_triggers(2 * medium.load().dropped_by_services());
        let mut wire = |to, datagram: &[u8]| outlets.send(to, datagram);
        let due = timer.next_ns(now);
        let listens = ear.listens_until(now, due);
        let mut take = |now| {
            let arrival = socket.recv(&mut datagram).inspect(|&length| ear.note_arrival(length));
            arrival.map(|length| medium.receive(now, &datagram[..length], &mut wire)).is_ok()
        };
        let was_due = now >= due;
        while now < due {
            if !listens {
                sleep_until(due);
            } else if !take(now) {
                wait(&socket, due - now).map_err(failed)?;
            }
            now = now_ns();
        }
        // A late medium also reads before it sends, or it would send again what has long arrived.
        if !listens || was_due || now > due + LATE_NS {
            (0..MAX_BACKLOG).all(|_| take(now));
        }
        located.try_iter().for_each(|station| medium.locate(station));
        medium.refresh(now, &mut wire)?;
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
