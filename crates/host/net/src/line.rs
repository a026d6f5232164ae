//! A server's end of one connection, which a route may ask whether its caller is still there.

use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// So few bytes cannot have kept the caller's machine from sending a close.
const FEW_LINE_BREAKS: usize = 1 << 10;
const MOST_LINE_BREAKS: usize = 48 << 10;
/// The time that the caller's machine gets to send what it had no room for.
const REFILL: Duration = Duration::from_millis(50);
/// The shortest that the kernel takes.
const PROBE: Duration = Duration::from_secs(1);
const UNANSWERED_PROBES: u32 = 2;

/// An extension of every request. It does not keep the connection open.
#[derive(Clone)]
pub struct Line(Weak<Mutex<TcpStream>>);

/// An extension of every request that may change something: when its head reached this machine.
#[derive(Clone, Copy)]
pub struct Arrived(pub Instant);

pub(crate) struct Socket(Arc<Mutex<TcpStream>>);

impl Line {
    /// Ends the connection once the caller's machine has been silent for 3 s, since no close can cross a cut.
    pub fn probe(&self) -> io::Result<()> {
        let socket = Socket(self.0.upgrade().ok_or(io::ErrorKind::NotConnected)?);
        let probes = TcpKeepalive::new().with_time(PROBE).with_interval(PROBE);
        SockRef::from(&*socket.stream()).set_tcp_keepalive(&probes.with_retries(UNANSWERED_PROBES))
    }

    /// Of a request whose head has just been read. It may have waited in the kernel while this process was paused.
    pub(crate) fn arrival(&self) -> Arrived {
        let (now, socket) = (Instant::now(), self.0.upgrade().map(Socket));
        let waited = socket.and_then(|it| cells::since_last_bytes(it.stream().as_fd()).ok());
        Arrived(now - waited.unwrap_or_default())
    }

    pub(crate) fn limit_sending(&self, bytes: Option<u64>, to_peer: bool) -> io::Result<()> {
        let socket = Socket(self.0.upgrade().ok_or(io::ErrorKind::NotConnected)?);
        cells::ration::limit_sending(socket.stream().as_fd(), bytes, to_peer)
    }

    /// Asks the kernel, since the server may have yet to read that far. Any bytes that wait there count too:
    /// the close may be behind them, where the caller's machine has no room to send it. But line breaks
    /// between requests mean nothing in HTTP, so it takes those out of the way, and may block meanwhile.
    pub fn may_have_hung_up(&self) -> bool {
        let (mut taken, mut quiet_from) = (0, Instant::now());
        while taken <= MOST_LINE_BREAKS {
            match self.take_line_breaks() {
                None => return true,
                Some(0) if taken <= FEW_LINE_BREAKS || quiet_from.elapsed() > REFILL => {
                    return false;
                }
                Some(0) => std::thread::sleep(REFILL / 10),
                Some(count) => (taken, quiet_from) = (taken + count, Instant::now()),
            }
        }
        true
    }

    /// Returns their bytes, or None if anything else waits or the connection has ended.
    fn take_line_breaks(&self) -> Option<usize> {
        let (socket, mut bytes) = (Socket(self.0.upgrade()?), [0; 4096]);
        let stream = socket.stream();
        match recv(&*stream, &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
            Err(Errno::AGAIN) => Some(0),
            Ok((count @ 1.., _)) if bytes[..count].iter().all(|it| b"\r\n".contains(it)) => {
                Some(recv(&*stream, &mut bytes[..count], RecvFlags::DONTWAIT).ok()?.0)
            }
            _ => None,
        }
    }
}

impl Socket {
    pub fn new(stream: TcpStream) -> (Self, Line) {
        let stream = Arc::new(Mutex::new(stream));
        let line = Line(Arc::downgrade(&stream));
        (Self(stream), line)
    }

    fn stream(&self) -> MutexGuard<'_, TcpStream> {
        crate::lock(&self.0)
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_read(cx, to)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream()).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream()).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream()).poll_shutdown(cx)
    }
}
