//! Outputs as JSON lines. A value's age is judged when its line is about to be written.

use super::is_ready;
use super::sink::Sink;
use crate::clock::Moment;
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
    queue: VecDeque<News>,
    text: String,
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
            queue: VecDeque::new(),
            text: String::new(),
            sent: 0,
            fallen: HashSet::new(),
        }
    }

    pub fn push(&mut self, news: News) {
        self.queue.push_back(news);
    }

    pub fn is_held_up(&self) -> bool {
        !self.queue.is_empty() || self.sent < self.text.len()
    }

    /// Writes what it can without waiting, and returns whether that was all.
    pub fn send(&mut self, driver: &Driver) -> io::Result<bool> {
        while self.is_held_up() && is_ready(self.fd, PollFlags::OUT)? {
            if self.sent == self.text.len() {
                self.fill(driver);
            }
            match self.sink.write(&self.text.as_bytes()[self.sent..]) {
                Err(Errno::AGAIN | Errno::INTR) => break,
                Err(Errno::PIPE) => return Err(unread()),
                written => self.sent += written?,
            }
        }
        Ok(!self.is_held_up())
    }

    fn fill(&mut self, driver: &Driver) {
        self.text.clear();
        self.sent = 0;
        let moment = Moment::take();
        while self.text.len() < FILL_BYTES
            && let Some(news) = self.queue.pop_front()
        {
            self.print(driver, news, moment);
        }
    }

    /// Says of each stream that it is not live.
    pub fn close(&mut self, driver: &mut Driver, streams: &[Stream]) -> io::Result<()> {
        // The driver counts what still waits here as told.
        let unsent = HashSet::<_>::from_iter(
            self.queue.drain(..).filter_map(|it| it.output.map(|_| it.stream)),
        );
        driver.put_out();
        self.queue.extend(streams.iter().map(|&it| driver.farewell(it, unsent.contains(&it))));
        let (mut left, mut moved) = (self.queue.len(), Instant::now());
        while !self.send(driver)? {
            if std::mem::replace(&mut left, self.queue.len()) != self.queue.len() {
                moved = Instant::now();
            } else if moved.elapsed() >= PATIENCE {
                return Err(unread());
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Names need no escaping, and a trace writes booleans and numbers as JSON does.
    fn print(&mut self, driver: &Driver, news: News, moment: Moment) {
        let now = moment.now;
        let signal = driver.stream_signal(news.stream);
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
        let quote = if let Kind::Enum(_) = kind { "\"" } else { "" };
        let role = if news.stands_by { r#", "standby": true"# } else { "" };
        let text = &mut self.text;
        let value = |text: &mut String, bits| {
            text.extend([r#""value": "#, quote]);
            kind.format_into(bits, text);
            text.push_str(quote);
        };
        let written = match output {
            Output::Live { tick, bits, born, until } => {
                let _ = write!(text, r#"{{"stream": "{name}", "tick": {tick}, "#);
                value(text, bits);
                let age = now.saturating_sub(born).as_micros().div_ceil(1_000);
                let until = moment.as_boottime(until).as_millis();
                writeln!(text, r#", "age_ms": {age}, "until_ms": {until}}}"#)
            }
            Output::Safe(bits) => {
                text.extend([r#"{"stream": ""#, name, r#"", "#]);
                value(text, bits);
                writeln!(text, r#", "safe": true{role}}}"#)
            }
            Output::Stale => writeln!(text, r#"{{"event": "stale", "stream": "{name}"{role}}}"#),
        };
        written.expect("a String takes any text");
    }
}

fn unread() -> io::Error {
    io::Error::other("stdout is not being read, so a lamp may still be lit")
}
