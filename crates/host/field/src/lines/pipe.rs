//! The kernel's buffer between a program and this process, which is a pipe as a rule.
//!
//! It is wide, so that a pause of this process does not hold the program up. But whatever waits in it grows old, so it
//! is narrow while the program writes as fast as it can.

use super::{is_ready, room};
use crate::{LEASE, since_boot};
use rustix::event::PollFlags;
use rustix::net::{SocketType, sockopt::socket_type};
use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// The most that Linux grants by default. A large scan then takes one wake-up.
const WIDE: usize = 1 << 20;
/// It is parsed in a few milliseconds.
const NARROW: usize = 32 << 10;
const READ_BYTES: usize = 2 * WIDE;
/// A pipe is widened once its writer has not pressed for this long.
const CALM: Duration = Duration::from_secs(1);
/// What the kernel has said of the writer's room holds for a read that ends within this time.
const PROMPT: Duration = Duration::from_millis(10);
/// A pipe that is spliced into holds about twice as many writes, however short they are.
const MANY_LINES: usize = 128;

pub struct Pipe<'a> {
    fd: BorrowedFd<'a>,
    chunk: Vec<u8>,
    /// None if it is no pipe.
    size: Option<usize>,
    is_stream: bool,
    /// When the last read began, and whether that found half of the bytes taken.
    last: (Duration, bool),
    /// When it was last narrowed, until it is widened.
    pressed: Option<Duration>,
    /// When it was last emptied, and the bytes that have been read since.
    emptied: (Duration, usize),
}

/// What one read has found.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub bytes: &'a [u8],
    /// Nothing that was written before the read is left.
    pub is_all: bool,
    /// When the read ended, if the writer may have been waiting for room until then.
    pub full_until: Option<Duration>,
}

impl<'a> Pipe<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        let (size, last, pressed, emptied) = Default::default();
        let (chunk, is_stream) = (vec![0; READ_BYTES], socket_type(fd) == Ok(SocketType::STREAM));
        let mut pipe = Self { fd, chunk, size, is_stream, last, pressed, emptied };
        pipe.resize(WIDE);
        pipe
    }

    /// It fails while the pipe holds more, and is then tried again after the next read.
    fn resize(&mut self, size: usize) {
        _ = fcntl_setpipe_size(self.fd, size);
        self.size = fcntl_getpipe_size(self.fd).ok();
    }

    /// It never waits, and gives None at the end of the input.
    pub fn read(&mut self, now: Duration) -> io::Result<Option<Batch<'_>>> {
        let (mut length, mut has_room) = (0, None);
        let is_late = now > self.emptied.0 + LEASE / 2;
        if is_ready(self.fd, PollFlags::IN)? {
            has_room = is_late.then(|| room::has_room(self.fd)).flatten();
            length = rustix::io::retry_on_intr(|| rustix::io::read(self.fd, &mut self.chunk[..]))?;
            if length == 0 {
                return Ok(None);
            }
        }
        // Writes may leave up to half of each page unused. Only a pipe's size is known.
        let lacks_room = length >= self.size.map_or(1, |it| it / 2);
        let has_more_lines_than =
            |count| self.chunk[..length].iter().filter(|&&it| it == b'\n').nth(count).is_some();
        let (looked, lacked_room) = std::mem::replace(&mut self.last, (now, lacks_room));
        let one_a_millisecond = MANY_LINES / 8 + now.saturating_sub(looked).as_millis() as usize;
        let is_hasty = length > NARROW && has_more_lines_than(one_a_millisecond);
        let (ended, backlog) = (since_boot(), self.emptied.1 + length);
        let was_full = match (has_room.filter(|_| ended < now + PROMPT), self.size) {
            (Some(has_room), _) => !has_room,
            (None, Some(_)) => lacks_room || has_more_lines_than(MANY_LINES),
            (None, None) => lacks_room && (!is_late || backlog > room::sure_bytes(self.fd)),
        };
        if is_hasty || lacks_room && lacked_room && has_more_lines_than(1) {
            self.resize(NARROW);
            self.pressed = Some(now);
        } else if length == 0 && self.pressed.take_if(|it| now > *it + CALM).is_some() {
            self.resize(WIDE);
        }
        // A pipe or a socket gives all that it holds, but a terminal only a line.
        let is_all = length == 0
            || length < READ_BYTES && (self.size.is_some() || self.is_stream)
            || !is_ready(self.fd, PollFlags::IN)?;
        self.emptied = if is_all { (now, 0) } else { (self.emptied.0, backlog) };
        let (bytes, full_until) = (&self.chunk[..length], was_full.then_some(ended));
        Ok(Some(Batch { bytes, is_all, full_until }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{PollFd, Timespec, poll};
    use rustix::net::{AddressFamily, SocketFlags, socketpair, sockopt};
    use rustix::pipe::{SpliceFlags, splice};
    use std::io::Write;
    use std::os::fd::{AsFd, OwnedFd};

    /// A reader's and a writer's end of each kind that is no pipe. The last two have the least buffer on the side that decides.
    fn other_ends() -> [(OwnedFd, OwnedFd); 6] {
        let unix =
            |kind| socketpair(AddressFamily::UNIX, kind, SocketFlags::CLOEXEC, None).unwrap();
        let (stream, packets) = (unix(SocketType::STREAM), unix(SocketType::SEQPACKET));
        let narrow = unix(SocketType::STREAM);
        sockopt::set_socket_send_buffer_size(&narrow.1, 1).unwrap();
        let tcp = |size: Option<usize>| {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            size.inspect(|&it| sockopt::set_socket_recv_buffer_size(&listener, it).unwrap());
            let writer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            writer.set_nodelay(true).unwrap();
            sockopt::set_socket_send_buffer_size(&writer, 16 << 10).unwrap();
            (listener.accept().unwrap().0.into(), writer.into())
        };
        let nix::pty::OpenptyResult { slave, master } = nix::pty::openpty(None, None).unwrap();
        [stream, packets, (slave, master), tcp(None), narrow, tcp(Some(1))]
    }

    /// Empties it as after a long pause. That time lies ahead, so that no slow look counts as another pause.
    fn was_full(mut pipe: Pipe) -> bool {
        let (now, mut was_full) = (since_boot() + Duration::from_secs(3_600), false);
        loop {
            let batch = pipe.read(now).unwrap().unwrap();
            was_full |= batch.full_until.is_some();
            if batch.is_all {
                return was_full;
            }
        }
    }

    /// The backlog has so many lines, or all that fit.
    fn were_full(backlog: usize) -> [bool; 6] {
        other_ends().map(|(reader, writer)| {
            let pipe = Pipe::new(reader.as_fd());
            rustix::io::ioctl_fionbio(&writer, true).unwrap();
            // TCP may lack room for a moment, until it has an acknowledgement.
            let moment = Timespec { tv_sec: 0, tv_nsec: 300_000_000 };
            let has_room = || poll(&mut [PollFd::new(&writer, PollFlags::OUT)], Some(&moment));
            let line = || rustix::io::write(&writer, b"{\"track\": false}\n").is_ok();
            let write = |_: &usize| line() || has_room() == Ok(1) && line();
            assert!((0..backlog).take_while(write).count() > 0);
            let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
            assert_eq!(poll(&mut [PollFd::new(&reader, PollFlags::IN)], Some(&patience)), Ok(1));
            was_full(pipe)
        })
    }

    #[test]
    fn a_short_backlog_in_a_socket_or_terminal_has_held_up_no_writer() {
        assert_eq!(were_full(25), [false, false, false, false, true, true]);
    }

    #[test]
    fn a_full_socket_or_terminal_may_have_held_up_the_next_line() {
        assert_eq!(were_full(usize::MAX), [true; 6]);
    }

    #[test]
    fn a_look_that_was_paused_itself_trusts_no_room_and_is_full_until_its_end() {
        let (reader, writer) = &other_ends()[0];
        rustix::io::write(writer, b"a\n").unwrap();
        let (mut pipe, now) = (Pipe::new(reader.as_fd()), since_boot());
        assert!(pipe.read(now - LEASE).unwrap().unwrap().full_until >= Some(now));
    }

    #[test]
    fn a_pipe_is_full_by_its_places_and_not_by_its_lines() {
        for (bytes_in_a_place, is_full) in [(2_000, false), (2, true)] {
            let (reader, writer) = io::pipe().unwrap();
            let pipe = Pipe::new(reader.as_fd());
            fcntl_setpipe_size(&reader, 16 << 10).unwrap();
            let (from, mut to) = io::pipe().unwrap();
            to.write_all(&b"a\n".repeat(1_000)).unwrap();
            let flags = SpliceFlags::NONBLOCK;
            while splice(&from, None, &writer, None, bytes_in_a_place, flags).is_ok() {}
            assert_eq!(was_full(pipe), is_full);
        }
    }
}
