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
