//! Lines from a pipe, each with a time before which it cannot have been written.
//!
//! That is the last time at which the pipe was seen empty. So scans that piled up while this process
//! was paused count as being as old as the pause, and those from before it began as expired.

use super::is_ready;
use super::pipe::{Batch, Pipe};
use crate::{LEASE, since_boot};
use rustix::event::PollFlags;
use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

const MAX_LINE: usize = 16 << 20;
/// After a pause, how long a writer that the full pipe held up gets to finish its old line.
const SETTLING: Duration = Duration::from_millis(20);

pub struct Inbox<'a> {
    pipe: Pipe<'a>,
    /// One for each channel.
    copies: [Lines; 2],
}

/// A whole line that is not blank.
#[derive(Default)]
pub struct Line {
    pub number: u64,
    /// It is cut at one byte over the limit.
    bytes: Vec<u8>,
    pub since: Duration,
    /// Whether it has the very bytes of the line before.
    pub is_repeat: bool,
}

#[derive(Default)]
struct Lines {
    /// The last batch, and how much of it has been split off.
    batch: Vec<u8>,
    split: usize,
    /// Nothing in that batch was written before this.
    since: Duration,
    whole: Line,
    open: Line,
    /// Nothing that is still to be read was written before this.
    drained: Duration,
    /// When a pause ended in which the pipe filled up, until `drained` has moved past it.
    resumed: Option<Duration>,
}

impl<'a> Inbox<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        let (pipe, now) = (Pipe::new(fd), since_boot());
        let is_empty = is_ready(fd, PollFlags::IN).is_ok_and(|is_ready| !is_ready);
        let drained = if is_empty { now } else { Duration::ZERO };
        Self { pipe, copies: [drained; 2].map(Lines::new) }
    }

    /// Takes in what has come, unless it has a backlog. It never waits, and returns false at the end of the input,
    /// when at most one line is left.
    pub fn receive(&mut self) -> io::Result<bool> {
        if self.has_backlog() {
            return Ok(true);
        }
        let now = since_boot();
        let batch = self.pipe.read(now)?;
        let end = Batch { bytes: b"\n", is_all: true, full_until: None };
        self.copies.iter_mut().for_each(|it| it.take(batch.unwrap_or(end), now));
        Ok(batch.is_some())
    }

    /// Whether some of what it has taken in is still to be given out.
    pub fn has_backlog(&self) -> bool {
        self.copies.iter().any(|it| it.split < it.batch.len())
    }

    /// Each channel's copy of the next line, if it has one.
    pub fn next_line(&mut self) -> [Option<&Line>; 2] {
        self.copies.each_mut().map(Lines::next)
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
        Self { drained, ..Self::default() }
    }

    /// For a look at the pipe that began at `now`.
    fn take(&mut self, Batch { bytes, is_all, full_until }: Batch, now: Duration) {
        bytes.clone_into(&mut self.batch);
        (self.split, self.since) = (0, self.drained);
        self.resumed = self.resumed.or(full_until.filter(|&it| it > self.drained + LEASE));
        if is_all && self.resumed.is_none_or(|resumed| now >= resumed + SETTLING) {
            (self.drained, self.resumed) = (now, None);
        }
    }

    fn next(&mut self) -> Option<&Line> {
        let Self { open, whole, .. } = self;
        for piece in self.batch[self.split..].split_inclusive(|&byte| byte == b'\n') {
            self.split += piece.len();
            if open.bytes.is_empty() {
                (open.number, open.since) = (open.number + 1, self.since);
            }
            let room = MAX_LINE + 1 - open.bytes.len();
            open.bytes.extend_from_slice(&piece[..piece.len().min(room)]);
            if !piece.ends_with(b"\n") {
                break;
            }
            let is_blank = open.text().is_ok_and(<[u8]>::is_empty);
            if !is_blank {
                open.is_repeat = open.bytes == whole.bytes;
                std::mem::swap(open, whole);
                open.number = whole.number;
            }
            open.bytes.clear();
            if !is_blank {
                return Some(whole);
            }
        }
        None
    }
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

    /// Whether a line that is written just after the first look that follows a pause is dated from after that pause.
    fn is_fresh_after_pause(backlog: usize) -> bool {
        let (reader, mut writer) = io::pipe().unwrap();
        let mut inbox = Inbox::new(reader.as_fd());
        let most = rustix::pipe::fcntl_getpipe_size(&reader).unwrap();
        writer.write_all(&b"a\n".repeat(backlog.min(most / 2))).unwrap();
        std::thread::sleep(LEASE + SETTLING);
        let resumed = since_boot();
        inbox.receive().unwrap();
        while inbox.next_line()[0].inspect(|it| assert!(it.since + LEASE < resumed)).is_some() {}
        writer.write_all(b"b\n").unwrap();
        inbox.receive().unwrap();
        inbox.next_line()[0].unwrap().since >= resumed
    }

    #[test]
    fn a_line_from_after_a_pause_is_fresh_unless_a_full_pipe_may_have_held_it_up() {
        assert!(is_fresh_after_pause(25));
        assert!(!is_fresh_after_pause(usize::MAX));
    }

    #[test]
    fn a_pause_inside_a_look_hides_no_full_pipe() {
        let (mut lines, second) = (Lines::new(Duration::ZERO), Duration::from_secs(1));
        let batch = |full_until| Batch { bytes: b"a\n", is_all: true, full_until };
        lines.take(batch(Some(second)), Duration::ZERO);
        (0..2).for_each(|_| lines.take(batch(None), second));
        assert_eq!(lines.next().unwrap().since, Duration::ZERO);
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
