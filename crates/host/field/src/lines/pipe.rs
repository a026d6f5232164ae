//! The kernel's buffer between a program and this process, which is a pipe as a rule.
//!
//! It is wide, so that a pause of this process does not hold the program up. But whatever waits in it grows old, so it
//! is narrow while the program writes as fast as it can.

use super::is_ready;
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
}

/// What one read has found.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub bytes: &'a [u8],
    /// Nothing that was written before the read is left.
    pub is_all: bool,
    /// The writer may have been waiting for room.
    pub was_full: bool,
}

impl<'a> Pipe<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        let (size, last, pressed) = Default::default();
        let (chunk, is_stream) = (vec![0; READ_BYTES], socket_type(fd) == Ok(SocketType::STREAM));
        let mut pipe = Self { fd, chunk, size, is_stream, last, pressed };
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
        let mut length = 0;
        if is_ready(self.fd, PollFlags::IN)? {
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
        let was_full = lacks_room || has_more_lines_than(MANY_LINES);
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
        Ok(Some(Batch { bytes: &self.chunk[..length], is_all, was_full }))
    }
}
