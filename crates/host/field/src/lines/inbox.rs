//! Lines from a pipe, each with a time before which it cannot have been written.
//!
//! That is the last time at which the pipe was seen empty. So scans that piled up while this process
//! was paused count as being as old as the pause, and those from before it began as expired.

use super::is_ready;
use crate::{LEASE, since_boot};
use rustix::event::PollFlags;
use std::collections::VecDeque;
use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

const MAX_LINE: usize = 16 << 20;
/// What one call reads, so that outputs are served between.
const READ_BYTES: usize = 2 << 20;
/// The most that Linux grants by default. A large scan then takes one wake-up.
const PIPE_BYTES: usize = 1 << 20;
/// After a pause, how long a writer that the full pipe held up gets to finish its old line.
const SETTLING: Duration = Duration::from_millis(20);

pub struct Inbox<'a> {
    fd: BorrowedFd<'a>,
    chunk: Vec<u8>,
    /// One for each channel.
    copies: [Lines; 2],
}

/// A whole line that is not blank.
pub struct Line {
    pub number: u64,
    /// It is cut at one byte over the limit.
    bytes: Vec<u8>,
    pub since: Duration,
}

struct Lines {
    whole: VecDeque<Line>,
    open: Line,
    /// Nothing that is still to be read was written before this.
    drained: Duration,
    /// When a pause ended, until `drained` has moved past it.
    resumed: Option<Duration>,
}

impl<'a> Inbox<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        // It may be no pipe.
        let _ = rustix::pipe::fcntl_setpipe_size(fd, PIPE_BYTES);
        let (chunk, now) = (vec![0; READ_BYTES], since_boot());
        let is_empty = is_ready(fd, PollFlags::IN).is_ok_and(|is_ready| !is_ready);
        let drained = if is_empty { now } else { Duration::ZERO };
        Self { fd, chunk, copies: [drained; 2].map(Lines::new) }
    }

    /// Takes in what has come. It never waits, and returns false at the end of the input.
    pub fn receive(&mut self) -> io::Result<bool> {
        let (now, mut length) = (since_boot(), 0);
        if is_ready(self.fd, PollFlags::IN)? {
            length = rustix::io::retry_on_intr(|| rustix::io::read(self.fd, &mut self.chunk[..]))?;
            if length == 0 {
                self.copies.iter_mut().for_each(Lines::end_line);
                return Ok(false);
            }
        }
        self.copies.iter_mut().for_each(|it| it.split(&self.chunk[..length]));
        // A pipe gives all that it holds, but a terminal only a line.
        let is_drained = length == 0
            || length < READ_BYTES && is_pipe(self.fd)
            || !is_ready(self.fd, PollFlags::IN)?;
        self.copies.iter_mut().for_each(|it| it.note_look(now, is_drained));
        Ok(true)
    }

    /// Each channel's copy of the next line, if it has one.
    pub fn next_line(&mut self) -> [Option<Line>; 2] {
        self.copies.each_mut().map(|it| it.whole.pop_front())
    }
}

impl Line {
    pub fn text(&self) -> Result<&[u8], String> {
        if self.bytes.len() > MAX_LINE {
            return Err(format!("the line is longer than the limit of {} MiB", MAX_LINE >> 20));
        }
        Ok(self.bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.bytes).trim_ascii())
    }
}

impl Lines {
    fn new(drained: Duration) -> Self {
        let open = Line { number: 1, bytes: Vec::new(), since: drained };
        Self { whole: VecDeque::new(), open, drained, resumed: None }
    }

    fn split(&mut self, chunk: &[u8]) {
        for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
            let Line { bytes, since, .. } = &mut self.open;
            if bytes.is_empty() {
                *since = self.drained;
            }
            bytes.extend_from_slice(&piece[..piece.len().min(MAX_LINE + 1 - bytes.len())]);
            if piece.ends_with(b"\n") {
                self.end_line();
            }
        }
    }

    fn end_line(&mut self) {
        let next = Line { number: self.open.number + 1, bytes: Vec::new(), ..self.open };
        let line = std::mem::replace(&mut self.open, next);
        self.whole.extend((line.text() != Ok(b"")).then_some(line));
    }

    /// For a look at the pipe that began at `now`.
    fn note_look(&mut self, now: Duration, is_drained: bool) {
        if now > self.drained + LEASE {
            self.resumed.get_or_insert(now);
        }
        if is_drained && self.resumed.is_none_or(|resumed| now >= resumed + SETTLING) {
            (self.drained, self.resumed) = (now, None);
        }
    }
}

fn is_pipe(fd: BorrowedFd) -> bool {
    rustix::pipe::fcntl_getpipe_size(fd).is_ok_and(|size| size <= READ_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::os::fd::AsFd;

    #[test]
    fn a_line_is_never_taken_for_younger_than_it_is() {
        let (reader, mut writer) = io::pipe().unwrap();
        let mut inbox = Inbox::new(reader.as_fd());
        let mut times = Vec::new();
        let mut receive = |inbox: &mut Inbox| {
            let is_open = inbox.receive().unwrap();
            while let [Some(line), _] = inbox.next_line() {
                times.push((line.text().unwrap().to_vec(), line.since));
            }
            is_open
        };
        writer.write_all(b"a\r\n\nb").unwrap();
        let written = since_boot();
        std::thread::sleep(2 * LEASE);
        receive(&mut inbox);
        std::thread::sleep(2 * SETTLING);
        let settled = since_boot();
        receive(&mut inbox);
        writer.write_all(b"c\nd").unwrap();
        drop(writer);
        assert!(receive(&mut inbox) && !receive(&mut inbox));
        let [(a, at_a), (bc, at_bc), (d, at_d)] = &times[..] else { panic!("{times:?}") };
        assert_eq!([&a[..], bc, d], [&b"a"[..], b"bc", b"d"]);
        assert!(*at_a <= written && *at_bc <= written && *at_d >= settled);
    }

    #[test]
    fn a_line_that_was_waiting_before_this_process_began_has_expired() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"a\n").unwrap();
        let (written, mut inbox) = (since_boot(), Inbox::new(reader.as_fd()));
        inbox.receive().unwrap();
        assert!(inbox.next_line().iter().all(|it| it.as_ref().unwrap().since + LEASE <= written));
    }
}
