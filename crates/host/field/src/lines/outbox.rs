//! Outputs as JSON lines. A value's age is judged when its line is about to be written.

use super::is_ready;
use super::readback::{has_numbers, is_printed};
use super::sink::Sink;
use crate::clock::Moment;
use crate::driver::Names;
use crate::lamps::{News, fallback};
use crate::{Driver, Output, Stream};
use rustix::event::PollFlags;
use rustix::io::Errno;
use std::collections::{HashSet, VecDeque};
use std::fmt::Write;
use std::io;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};
use trace::Kind;

/// A pipe that has any room takes this much at once.
const WRITE_BYTES: usize = 4_096;
/// Below that by the length of a usual line.
const FILL_BYTES: usize = WRITE_BYTES - 256;
/// How long the last lines wait for a reader that has stopped reading.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Outbox<'a> {
    fd: BorrowedFd<'a>,
    sink: Sink<'a>,
    /// One for each channel. Only what both have printed is written.
    printers: [Printer; 2],
    /// Whether the reader has only a part of the last line.
    is_mid_line: bool,
    /// Whether the reader is known to have taken all that was written.
    is_read: bool,
    /// What it had yet to take at the last look, and when it last took any or had none to take.
    backlog: (u64, Instant),
    /// The streams that have lost a line to a fault.
    dropped: HashSet<Stream>,
}

#[derive(Default)]
struct Printer {
    queue: VecDeque<News>,
    text: String,
    /// The streams for whose lamps the text has something to write.
    in_text: Vec<Stream>,
    /// How much of the text is written. A terminal or a socket may take only a part.
    sent: usize,
    /// The streams whose last line is not a live one.
    fallen: HashSet<Stream>,
}

impl<'a> Outbox<'a> {
    pub fn new(fd: BorrowedFd<'a>) -> Self {
        Self {
            fd,
            sink: Sink::new(fd),
            printers: Default::default(),
            is_mid_line: false,
            is_read: false,
            backlog: (0, Instant::now()),
            dropped: HashSet::new(),
        }
    }

    pub fn push(&mut self, news: [News; 2]) {
        self.printers.iter_mut().zip(news).for_each(|(it, news)| it.queue.push_back(news));
    }

    pub fn is_held_up(&self) -> bool {
        self.printers.iter().any(|it| !it.queue.is_empty() || it.sent != it.text.len())
    }

    /// Whether the reader has taken all that was written.
    pub fn has_been_read(&mut self) -> bool {
        if !self.is_read {
            let unread = match self.sink {
                Sink::Socket(fd) => cells::unread_bytes(fd).map_or(u64::MAX, |it| it as u64),
                _ => rustix::io::ioctl_fionread(self.fd).unwrap_or(u64::MAX),
            };
            let taken = if unread < self.backlog.0 { Instant::now() } else { self.backlog.1 };
            (self.is_read, self.backlog) = (unread == 0, (unread, taken));
        }
        self.is_read
    }

    /// Whether the reader has had lines waiting for so long, and has taken none.
    pub fn is_ignored_for(&mut self, time: Duration) -> bool {
        !self.has_been_read() && self.backlog.1.elapsed() > time && super::can_confirm(self.fd)
    }

    /// Writes what it can without waiting, and returns whether that was all.
    pub fn send(&mut self, driver: &Driver) -> io::Result<bool> {
        while self.is_held_up() && is_ready(self.fd, PollFlags::OUT)? {
            // After a fault, one line on which the channels differ must not cost the others.
            let (moment, is_sound) = (Moment::take(), driver.soundness().is_ok());
            let ([a, b], bytes) = (driver.names(), if is_sound { FILL_BYTES } else { 1 });
            self.printers[0].fill::<0>(a, moment, bytes);
            self.printers[1].fill::<1>(b, moment, bytes);
            let [a, b] = self.printers.each_ref().map(|it| it.text.as_bytes().get(it.sent..));
            // After a fault, only values that are not live are left, and those are better than none.
            let Some(bytes) = a.filter(|_| a == b && (!is_sound || driver.check_library().is_ok()))
            else {
                driver.note_agreement(false);
                self.drop_text();
                if is_sound { return Ok(false) } else { continue }
            };
            let written = match self.sink.write(bytes) {
                Err(Errno::AGAIN | Errno::INTR) => break,
                Err(Errno::PIPE) => return Err(unread()),
                written => written?,
            };
            if std::mem::take(&mut self.is_read) {
                self.backlog = (0, Instant::now());
            }
            self.is_mid_line = bytes[..written].last().map_or(self.is_mid_line, |&it| it != b'\n');
            self.printers.iter_mut().for_each(|it| it.sent += written);
        }
        Ok(!self.is_held_up())
    }

    fn drop_text(&mut self) {
        self.dropped.extend(self.printers.iter().flat_map(|it| &it.in_text));
        let ending = if self.is_mid_line { "\n" } else { "" };
        self.printers.iter_mut().for_each(|it| (it.text, it.sent) = (ending.into(), 0));
    }

    /// Says of each stream that it is not live.
    pub fn close(&mut self, driver: &mut Driver, streams: &[Stream]) -> io::Result<()> {
        // The driver counts what still waits here as told.
        let waiting = self.printers.iter_mut().flat_map(|it| it.queue.drain(..));
        let unsent = HashSet::<_>::from_iter(waiting.filter_map(|it| it.output.map(|_| it.stream)));
        driver.put_out();
        for &stream in streams {
            let is_owed = unsent.contains(&stream) || self.dropped.contains(&stream);
            self.push([driver.farewell(stream, is_owed); 2]);
        }
        let (mut left, mut moved) = (streams.len(), Instant::now());
        while !self.send(driver)? {
            let waiting = self.printers[0].queue.len();
            if std::mem::replace(&mut left, waiting) != waiting {
                moved = Instant::now();
            } else if moved.elapsed() >= PATIENCE {
                return Err(unread());
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}

impl Printer {
    /// Once the last text is written, prints lines until there are so many bytes.
    fn fill<const CHANNEL: u8>(&mut self, names: &dyn Names, moment: Moment, bytes: usize) {
        if self.sent != self.text.len() {
            return;
        }
        self.text.clear();
        self.in_text.clear();
        self.sent = 0;
        while self.text.len() < bytes
            && let Some(news) = self.queue.pop_front()
        {
            self.in_text.extend(news.output.map(|_| news.stream));
            self.print::<CHANNEL>(names, news, moment);
        }
    }

    /// Names need no escaping, and a trace writes booleans and numbers as JSON does.
    fn print<const CHANNEL: u8>(&mut self, names: &dyn Names, news: News, moment: Moment) {
        crate::tape::keep_apart::<CHANNEL>();
        let now = moment.now;
        let signal = names.stream_signal(news.stream);
        let output = match news.output.unwrap_or(Output::Stale) {
            // The driver counts it as told, and the stream's last value is older still.
            Output::Live { until, .. } if now >= until => {
                match self.fallen.contains(&news.stream) {
                    true => return,
                    false => fallback(signal),
                }
            }
            output => output,
        };
        match output {
            Output::Live { .. } => self.fallen.remove(&news.stream),
            _ => self.fallen.insert(news.stream),
        };
        let trace::Column { name, kind } = &signal.column;
        let role = if news.stands_by { r#", "standby": true"# } else { "" };
        let text = &mut self.text;
        let written = match output {
            Output::Live { tick, bits, born, until } => {
                text.extend([r#"{"stream": ""#, name]);
                let from = text.len();
                let _ = write!(text, r#"", "tick": {tick}, "#);
                read_back::<CHANNEL>(text, from, |it| has_numbers(it, [tick.into()]));
                print_value::<CHANNEL>(text, kind, bits);
                let age = now.saturating_sub(born).as_micros().div_ceil(1_000);
                let until = moment.as_boottime(until).as_millis();
                let from = text.len();
                writeln!(text, r#", "age_ms": {age}, "until_ms": {until}}}"#)
                    .map(|()| read_back::<CHANNEL>(text, from, |it| has_numbers(it, [age, until])))
            }
            Output::Safe(bits) => {
                text.extend([r#"{"stream": ""#, name, r#"", "#]);
                print_value::<CHANNEL>(text, kind, bits);
                writeln!(text, r#", "safe": true{role}}}"#)
            }
            Output::Stale => writeln!(text, r#"{{"event": "stale", "stream": "{name}"{role}}}"#),
        };
        written.expect("a String takes any text");
    }
}

#[inline(always)]
fn print_value<const CHANNEL: u8>(text: &mut String, kind: &Kind, bits: u64) {
    let quote = if let Kind::Enum(_) = kind { "\"" } else { "" };
    text.extend([r#""value": "#, quote]);
    let from = text.len();
    kind.format_into(bits, text);
    read_back::<CHANNEL>(text, from, |it| is_printed(it, kind, bits));
    text.push_str(quote);
}

/// Channel B leaves out what it [reads back](super::readback) as another number, so the channels differ.
#[inline(always)]
fn read_back<const CHANNEL: u8>(text: &mut String, from: usize, is_right: impl Fn(&str) -> bool) {
    if CHANNEL == 1 && !is_right(&text[from..]) {
        text.truncate(from);
    }
}

pub fn unread() -> io::Error {
    io::Error::other("stdout is not being read, so a lamp may still be lit")
}
