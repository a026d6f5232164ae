//! A server's end of one connection, which a route may ask whether its caller is still there.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// An extension of every request. It does not keep the connection open.
#[derive(Clone)]
pub struct Line(Weak<Mutex<TcpStream>>);

pub(crate) struct Socket(Arc<Mutex<TcpStream>>);

impl Line {
    /// Asks the kernel, since the server may have yet to read that far. Any bytes that wait there count too:
    /// the close may be behind them, where the caller's machine has no room to send it.
    pub fn may_have_hung_up(&self) -> bool {
        let Some(socket) = self.0.upgrade().map(Socket) else { return true };
        let stream = socket.stream();
        let mut asked = [PollFd::new(&*stream, PollFlags::RDHUP | PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default()))) != Ok(0)
    }
}

impl Socket {
    pub fn new(stream: TcpStream) -> (Self, Line) {
        let stream = Arc::new(Mutex::new(stream));
        let line = Line(Arc::downgrade(&stream));
        (Self(stream), line)
    }

    fn stream(&self) -> MutexGuard<'_, TcpStream> {
        self.0.lock().expect("nothing panics with it")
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
