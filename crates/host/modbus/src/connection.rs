//! A TCP connection, as frames of Modbus.

use crate::cycle::{HEADER, Timing};
use cells::punctual::{Outbox, resend_after};
use rustix::net::sockopt::{set_ipv6_unicast_hops, set_tcp_user_timeout};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;

/// For one device's writes that have a deadline. It spoils their function code, which no device carries out then.
pub fn outbox(timing: Timing) -> io::Result<Outbox> {
    // A connection is given up once as many requests are unanswered as there are units.
    Outbox::new(HEADER + 1, &[5, 6, 15, 16], timing.units + 1)
}

pub struct Connection {
    socket: TcpStream,
    timeout: Duration,
    /// Each channel has its own copy from the kernel.
    inboxes: [Vec<u8>; 2],
}

impl Connection {
    /// With no `known` address, it looks the name up, and takes the first address that accepts.
    pub async fn open(
        server: String,
        known: Option<SocketAddr>,
        timing: Timing,
    ) -> io::Result<Self> {
        let socket = match known {
            Some(address) => connect(address, timing).await?,
            None => connect_to_any(lookup_host(server).await?, timing).await?,
        };
        // A write that we have given up on must not be delivered later.
        socket.set_zero_linger()?;
        socket.set_nodelay(true)?;
        // Nor while this process is paused, and so cannot reset the connection.
        set_tcp_user_timeout(&socket, timing.timeout.as_millis() as u32)?;
        Ok(Self { socket, timeout: timing.timeout, inboxes: Default::default() })
    }

    /// Why its route does not look direct, unless it does. No router then passes its packets on, even if the route changes.
    pub fn keep_direct(&self) -> io::Result<Option<String>> {
        let device = self.socket.peer_addr()?;
        let detour = crate::route::detour(self.socket.local_addr()?, device);
        match device.ip().to_canonical() {
            _ if detour.is_some() => {}
            IpAddr::V4(_) => self.socket.set_ttl(1)?,
            IpAddr::V6(_) => set_ipv6_unicast_hops(&self.socket, Some(1))?,
        }
        Ok(detour)
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.socket.peer_addr().ok()
    }

    /// Returns false if it has sent nothing, since the `deadline` has passed.
    pub fn send(
        &mut self,
        frame: &[u8],
        deadline: Option<(Duration, &mut Outbox)>,
    ) -> io::Result<bool> {
        let sent = match deadline {
            Some((deadline, outbox)) => {
                let left = || deadline.saturating_sub(field::since_boot());
                outbox.send(self.socket.as_fd(), frame, self.timeout, left)?
            }
            None => self.socket.try_write(frame)?,
        };
        match sent == 0 || sent == frame.len() {
            true => Ok(sent != 0),
            false => Err(io::Error::other("it takes no more requests")),
        }
    }

    /// Each channel's copy of the next frame. If it is cancelled, no byte is lost.
    pub async fn receive(&mut self) -> io::Result<[Vec<u8>; 2]> {
        loop {
            match self.inboxes[0][..] {
                [_, _, 0, 0, 0, length @ 2..=254, ref rest @ ..] if rest.len() >= length.into() => {
                    let end = HEADER + usize::from(length);
                    return Ok(self.inboxes.each_mut().map(|inbox| inbox.drain(..end).collect()));
                }
                [_, _, 0, 0, 0, 2..=254, ..] => {}
                [_, _, _, _, _, _, ..] => {
                    return Err(io::Error::other("it does not speak Modbus TCP"));
                }
                _ => {}
            }
            let [mut first, mut second] = [[0; HEADER + 254]; 2];
            let peeked = self.socket.peek(&mut second).await?;
            if peeked == 0 {
                return Err(io::Error::other("it was closed"));
            }
            let count = self.socket.try_read(&mut first[..peeked])?;
            self.inboxes[0].extend(&first[..count]);
            self.inboxes[1].extend(&second[..count]);
        }
    }
}

async fn connect(address: SocketAddr, timing: Timing) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    resend_after(socket.as_fd(), timing.answer);
    socket.connect(address).await
}

async fn connect_to_any(
    addresses: impl Iterator<Item = SocketAddr>,
    timing: Timing,
) -> io::Result<TcpStream> {
    let mut attempts: JoinSet<_> = addresses.map(|it| connect(it, timing)).collect();
    let mut outcome = Err(io::Error::other("its name has no address"));
    while outcome.is_err()
        && let Some(attempt) = attempts.join_next().await
    {
        outcome = attempt?;
    }
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_gives_a_connection_up_after_the_time_out() {
        let device = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let timing = Timing { timeout: Duration::from_secs(9), units: 1, ..Timing::default() };
        let connection =
            Connection::open(String::new(), device.local_addr().ok(), timing).await.unwrap();
        assert_eq!(rustix::net::sockopt::tcp_user_timeout(&connection.socket), Ok(9_000));
    }
}
