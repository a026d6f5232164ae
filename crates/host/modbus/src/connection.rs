//! A TCP connection, as frames of Modbus.

use std::io;
use std::os::fd::AsFd;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// A frame's bytes before its unit: transaction, protocol and length.
pub const HEAD: usize = 6;
/// The longest wait for a name's address, and for the device to accept.
pub const CONNECT: Duration = Duration::from_secs(1);

pub struct Connection {
    socket: TcpStream,
    inbox: Vec<u8>,
    pub has_answered: bool,
}

impl Connection {
    pub async fn open(server: &str, patience: Duration) -> io::Result<Self> {
        let addresses = Vec::from_iter(timeout(CONNECT, lookup_host(server)).await??);
        let socket = timeout(patience, TcpStream::connect(&addresses[..])).await??;
        // A write that we have given up on must not be delivered later.
        socket.set_zero_linger()?;
        socket.set_nodelay(true)?;
        Ok(Self { socket, inbox: Vec::new(), has_answered: false })
    }

    /// Returns false if it has sent nothing, since the `deadline` has passed.
    pub async fn send(&mut self, frame: &[u8], deadline: Option<Duration>) -> io::Result<bool> {
        let Some(deadline) = deadline else {
            return self.socket.write_all(frame).await.map(|()| true);
        };
        let left = || deadline.saturating_sub(field::since_boot());
        match cells::punctual::send(self.socket.as_fd(), frame, left)? {
            sent if sent == 0 || sent == frame.len() => Ok(sent != 0),
            _ => Err(io::Error::other("it takes no more requests")),
        }
    }

    /// The next frame, if it has come. The next request finds out if the connection has failed.
    pub fn received(&mut self) -> Option<Vec<u8>> {
        match pin!(self.receive()).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(frame) => frame.ok(),
            Poll::Pending => None,
        }
    }

    /// The next frame, which has at least a unit and a function. If it is cancelled, no byte is lost.
    pub async fn receive(&mut self) -> io::Result<Vec<u8>> {
        loop {
            match self.inbox[..] {
                [_, _, 0, 0, 0, length @ 2..=254, ref rest @ ..] if rest.len() >= length.into() => {
                    self.has_answered = true;
                    return Ok(self.inbox.drain(..HEAD + usize::from(length)).collect());
                }
                [_, _, 0, 0, 0, 2..=254, ..] => {}
                [_, _, _, _, _, _, ..] => {
                    return Err(io::Error::other("it does not speak Modbus TCP"));
                }
                _ => {}
            }
            self.inbox.reserve(HEAD + 254);
            if self.socket.read_buf(&mut self.inbox).await? == 0 {
                return Err(io::Error::other("it was closed"));
            }
        }
    }
}
