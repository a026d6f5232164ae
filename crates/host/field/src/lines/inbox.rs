//! Lines from a pipe, of which each channel has its own copy.

use rustix::pipe::{fcntl_getpipe_size, fcntl_setpipe_size};
use std::io;
use std::os::fd::BorrowedFd;

const MAX_LINE: usize = 16 << 20;
/// What a pipe holds by default. It is parsed in a few milliseconds, after which the outputs have their turn.
const READ_BYTES: usize = 64 << 10;
/// A pipe is widened to hold so many lines, so that a pause of this process holds up no scan. More would only grow old,
/// if a program writes as fast as it can.
const LINES_HELD: usize = 32;
/// The most that Linux grants by default.
const WIDEST: usize = 1 << 20;

pub struct Inbox<'a> {
    fd: BorrowedFd<'a>,
    chunk: Vec<u8>,
    /// What it has made sure that the pipe holds.
    room: usize,
    copies: [Lines; 2],
}

/// A whole line that is not blank.
#[derive(Default)]
pub struct Line {
    pub number: u64,
    /// It is cut at one byte over the limit.
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Lines {
    /// The last read, and how much of it has been split off.
    batch: Vec<u8>,
    split: usize,
    line: Line,
    /// Whether that still lacks its end.
    is_open: bool,
}

impl<'a> Inbox<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        Self { fd, chunk: vec![0; READ_BYTES], room: READ_BYTES, copies: Default::default() }
    }

    /// Reads once, and waits if nothing has come. All lines must have been taken. It returns false at the end of the
    /// input, when at most one line is left.
    pub fn receive(&mut self) -> io::Result<bool> {
        let room = (LINES_HELD * self.copies[0].line.bytes.len()).min(WIDEST);
        if room > self.room {
            self.room = room;
            if fcntl_getpipe_size(self.fd).is_ok_and(|size| size < room) {
                _ = fcntl_setpipe_size(self.fd, room);
            }
        }
        let length = rustix::io::retry_on_intr(|| rustix::io::read(self.fd, &mut self.chunk[..]))?;
        let bytes = if length == 0 { b"\n" } else { &self.chunk[..length] };
        for copy in &mut self.copies {
            bytes.clone_into(&mut copy.batch);
            copy.split = 0;
        }
        Ok(length > 0)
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
    fn next(&mut self) -> Option<&Line> {
        let line = &mut self.line;
        for piece in self.batch[self.split..].split_inclusive(|&byte| byte == b'\n') {
            self.split += piece.len();
            if !std::mem::replace(&mut self.is_open, !piece.ends_with(b"\n")) {
                line.bytes.clear();
                line.number += 1;
            }
            let room = MAX_LINE + 1 - line.bytes.len();
            line.bytes.extend_from_slice(&piece[..piece.len().min(room)]);
            if !self.is_open && !line.text().is_ok_and(<[u8]>::is_empty) {
                return Some(line);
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
    fn lines_come_whole_and_numbered_however_they_are_written() {
        let (reader, mut writer) = io::pipe().unwrap();
        let (mut inbox, mut lines) = (Inbox::new(reader.as_fd()), Vec::new());
        let mut receive = || {
            let is_open = inbox.receive().unwrap();
            while let [Some(line), _] = inbox.next_line() {
                lines.push(format!("{} {}", line.number, line.text().unwrap().escape_ascii()));
            }
            is_open
        };
        for piece in ["a\r\n\nb", "c\nd"] {
            writer.write_all(piece.as_bytes()).unwrap();
            assert!(receive());
        }
        drop(writer);
        assert!(!receive());
        assert_eq!(lines, ["1 a", "3 bc", "4 d"]);
    }
}
