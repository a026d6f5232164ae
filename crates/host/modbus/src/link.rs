//! The one connection to a device, which its units share. It waits for one answer at a time.
//!
//! A gateway may hand a late answer to whichever connection is open by then. So transaction numbers
//! begin at random and go on across connections, and an answer with any other number is passed over.

use crate::connection::{CONNECT, Connection, HEAD};
use crate::doubts::Delivery;
use crate::heads::Head;
use crate::map::{Mapped, Table};
use crate::peak::Peak;
use crate::requests::Span;
use crate::troubles::Troubles;
use crate::units::{MOST_UNITS, Request, TURN, Units, kind};
use field::{LEASE, since_boot};
use rmodbus::client::ModbusRequest;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The longest wait for an answer.
pub const ANSWER: Duration = Duration::from_millis(250);
/// How many requests that were given up are known by their late answers.
const ABANDONED: usize = 2 * MOST_UNITS;

const EXCEPTION: u8 = 0x80;
/// The exceptions by which a gateway says that a unit is not there.
const ABSENT: [u8; 2] = [0x0a, 0x0b];
/// The one by which a device says that it is still at work on the request.
const NOT_DONE_YET: u8 = 5;
const BUSY: u8 = 6;

pub struct Link {
    server: String,
    connect_wait: Duration,
    /// How long one answer may take, however quick the last ones were.
    sudden: Duration,
    has_single_writes: bool,
    has_several_units: bool,
    /// Whether the device has ever answered twice on one connection.
    keeps_connections: bool,
    /// Its last answer before it last dropped one all the same. It may have gone to its fail-safe state.
    pub dropped: Duration,
    connection: Option<Connection>,
    /// How often it has tried to connect.
    attempts: u64,
    transaction: u16,
    /// Requests that were given up, each with its number and when it was sent.
    abandoned: VecDeque<(u16, Request, Duration)>,
    /// When the first request since the last fitting answer was sent.
    asked: Option<Duration>,
    /// When the first value that was sent since then is too old. It may still be in the socket.
    expires: Option<Duration>,
    /// When it last had such an answer, or was closed.
    flushed: Duration,
    /// How often the last request was sent and got no last word from the device.
    unanswered: u32,
    slowest: Peak,
    units: Units,
    pub troubles: Troubles,
}

pub enum Failed {
    /// [`Link::troubles`] has the cause.
    Noted,
    /// The same, for what the request asks of the device.
    Refused,
    /// The answer may be an old one, and the true one may follow.
    Doubted,
    /// A write was not sent, or not sent again, since its time had passed.
    Late,
}

/// The times of a write that has another value than the safe one.
#[derive(Clone, Copy)]
pub struct Perishable {
    pub send_by: Duration,
    /// It must not reach the device from then on.
    pub expires: Duration,
}

impl Link {
    pub fn new(Mapped { server, limits, rows }: &Mapped, tell: fn(String)) -> Self {
        Self {
            server: server.clone(),
            connect_wait: Duration::from_millis(limits.connect_wait_ms.unwrap_or(0) as u64),
            sudden: limits.answer_ms.map_or(ANSWER, |it| Duration::from_millis(it as u64)),
            has_single_writes: limits.has_single_writes == Some(true),
            has_several_units: rows.iter().any(|row| row.place.unit != rows[0].place.unit),
            keeps_connections: false,
            dropped: Duration::ZERO,
            connection: None,
            attempts: 0,
            transaction: rand::random(),
            abandoned: VecDeque::new(),
            asked: None,
            expires: None,
            flushed: Duration::ZERO,
            unanswered: 0,
            slowest: Peak::default(),
            units: Units::new(rows.iter().map(|row| row.place.unit)),
            troubles: Troubles::new(server, tell),
        }
    }

    pub fn note_heads(&mut self, heads: &[Head]) {
        if self.has_several_units && !heads.is_empty() {
            self.units.time_out = self.sudden;
        }
    }

    pub fn is_open(&self) -> bool {
        self.connection.is_some()
    }

    /// Whether the device has answered on this connection.
    pub fn has_answered(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.has_answered)
    }

    pub fn close(&mut self) {
        self.connection = None;
        self.note_flushed();
    }

    fn note_flushed(&mut self) {
        (self.asked, self.expires, self.flushed) = (None, None, since_boot());
    }

    /// Resets a connection that has long been silent, or that could deliver a value after its time
    /// if it were left alone for `ahead`.
    pub fn expire(&mut self, ahead: Duration) {
        let now = since_boot();
        if self.asked.is_some_and(|asked| now >= asked + self.longest_silence())
            || self.expires.is_some_and(|expires| now + ahead >= expires)
        {
            self.close();
        }
    }

    /// No lamp can be put out in the wait after connecting. So a connection that costs one is kept for
    /// as long as an answer may take, also behind a suspect's second try, unless a new one is quicker.
    fn longest_silence(&self) -> Duration {
        if self.connect_wait.is_zero() || ANSWER + self.connect_wait <= self.sudden {
            ANSWER
        } else if self.connect_wait <= self.units.time_out {
            ANSWER.max(self.sudden)
        } else {
            ANSWER.max(self.sudden + self.units.time_out)
        }
    }

    pub fn delivery(&self) -> Delivery {
        let flushed = if self.asked.is_some() { self.flushed } else { since_boot() };
        Delivery { flushed, takes: self.sudden.max(ANSWER) }
    }

    /// Whether the device may yet carry out the last request. One that succeeded may have been sent twice.
    pub fn is_in_doubt(&self) -> bool {
        self.unanswered > 0
    }

    /// The longest that an answer has lately taken.
    pub fn slowest(&self) -> Duration {
        self.slowest.get().min(ANSWER)
    }

    /// The longest that the next answer must be allowed. On a serial line, nothing can pass it.
    pub fn longest(&self) -> Duration {
        self.slowest().max(self.sudden).max(self.units.backlog())
    }

    /// For a unit that falls silent just ahead of another's write.
    pub fn hold_up(&self) -> Duration {
        if self.has_several_units { TURN } else { Duration::ZERO }
    }

    /// While a lamp is lit, a handshake that was lost is soon begun again. Every fourth still gets the
    /// whole wait, or a device that is slow to accept would keep its lamp for ever.
    fn handshake(&self, is_lit: bool) -> Duration {
        if is_lit && self.attempts % 4 != 3 { ANSWER } else { CONNECT }
    }

    pub fn connect(&self, is_lit: bool) -> impl Future<Output = io::Result<Connection>> + use<> {
        let (server, wait) = (self.server.clone(), self.connect_wait);
        let patience = self.handshake(is_lit);
        async move {
            let connection = Connection::open(&server, patience).await?;
            if !wait.is_zero() {
                sleep(wait).await;
            }
            Ok(connection)
        }
    }

    /// Takes the outcome of [`Self::connect`].
    pub fn open(&mut self, outcome: io::Result<Connection>) {
        self.attempts += 1;
        let note =
            |cause: io::Error| self.troubles.note(None, "cannot connect", &cause.to_string());
        self.connection = outcome.map_err(note).ok();
    }

    pub fn begin_cycle(&mut self) {
        self.units.begin_cycle();
        self.units.silent().for_each(|unit| self.troubles.note(Some(unit), "no answer", ""));
    }

    pub fn may_ask(&self, unit: u8) -> bool {
        self.is_open() && self.units.may_ask(unit)
    }

    pub fn is_silent(&self, unit: u8) -> bool {
        self.units.is_silent(unit)
    }

    pub fn is_suspect(&self, unit: u8) -> bool {
        self.units.is_suspect(unit)
    }

    pub fn has_suspect(&self) -> bool {
        self.units.silent().any(|unit| self.is_suspect(unit))
    }

    /// See [`Units::give_turn`].
    pub fn give_turn(
        &mut self,
        room: Duration,
        owed: impl Fn(u8) -> Option<Duration>,
    ) -> Option<u8> {
        self.connection.as_ref()?;
        self.units.give_turn(self.share().min(LEASE / 2), room, owed)
    }

    /// A bit is a word that is 0 or 1. After `limit`, the connection is left free for a write.
    pub async fn read(&mut self, span: Span, limit: Duration) -> Result<Vec<u16>, Failed> {
        let (mut call, mut request) = self.begin(span);
        let (first, count) = (span.first.address, span.count as u16);
        let made = match span.first.table {
            Table::Coil => call.generate_get_coils(first, count, &mut request),
            Table::Discrete => call.generate_get_discretes(first, count, &mut request),
            Table::Holding => call.generate_get_holdings(first, count, &mut request),
            Table::Input => call.generate_get_inputs(first, count, &mut request),
        };
        made.expect("a span is within the protocol's limits");
        let has_bits = span.first.table.has_bits();
        let bytes = if has_bits { span.count.div_ceil(8) } else { 2 * span.count };
        let fits = |data: &[u8]| data.len() == 1 + bytes && usize::from(data[0]) == bytes;
        let answer = self.call((span, false), &request, limit, None, false, fits).await?;
        let (mut bits, mut words) = (Vec::new(), Vec::new());
        let parsed = match has_bits {
            true => call.parse_bool(&answer, &mut bits),
            false => call.parse_u16(&answer, &mut words),
        };
        parsed.expect("the answer fits the request");
        words.extend(bits.into_iter().map(u16::from));
        Ok(words)
    }

    /// One that `follows` others is safe only while the device has not undone those.
    pub async fn write(
        &mut self,
        span: Span,
        words: &[u16],
        limit: Duration,
        times: Option<Perishable>,
        follows: bool,
    ) -> Result<(), Failed> {
        let ((mut call, mut request), first) = (self.begin(span), span.first.address);
        let bits = || Vec::from_iter(words.iter().map(|&word| word != 0));
        let made = match (span.first.table.has_bits(), self.has_single_writes) {
            (true, true) => call.generate_set_coil(first, words[0] != 0, &mut request),
            (true, false) => call.generate_set_coils_bulk(first, &bits(), &mut request),
            (false, true) => call.generate_set_holding(first, words[0], &mut request),
            (false, false) => call.generate_set_holdings_bulk(first, words, &mut request),
        };
        made.expect("a span is within the protocol's limits");
        // The answer repeats the address, and the count or the one value.
        let fits = |data: &[u8]| data == &request[HEAD + 2..HEAD + 6];
        self.call((span, true), &request, limit, times, follows, fits).await.map(drop)
    }

    fn begin(&mut self, span: Span) -> (ModbusRequest, Vec<u8>) {
        self.transaction = self.transaction.wrapping_add(1);
        (ModbusRequest::new_tcp_udp(span.first.unit, self.transaction), Vec::new())
    }

    /// `fits` judges what follows an answer's function code, which the library does not.
    async fn call(
        &mut self,
        (span, is_write): (Span, bool),
        frame: &[u8],
        limit: Duration,
        times: Option<Perishable>,
        follows: bool,
        fits: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<u8>, Failed> {
        let (unit, function, sent) = (span.first.unit, frame[HEAD + 1], since_boot());
        let request = (span.first, is_write);
        self.unanswered = 0;
        if !self.may_ask(unit) {
            return Err(Failed::Noted);
        }
        // Found out here, so that it is not taken for a lost connection and costs no inputs.
        if let Some(Err(cause)) = times.map(|_| cells::punctual::prepare()) {
            let what = "cannot make the timer that lamps need, so they stay at their safe values";
            return Err(self.fail(None, what, &format!("{cause}; see `ulimit -i`")));
        }
        let (patience, before) = (self.patience(request), (self.asked, self.expires));
        self.expires = self.expires.into_iter().chain(times.map(|it| it.expires)).min();
        let limit = self.expires.map_or(limit, |expires| limit.min(expires.saturating_sub(sent)));
        self.asked.get_or_insert(sent);
        let exchange = self.exchange(frame, times.map(|it| it.send_by), follows);
        let mut answer = match timeout(patience.min(limit), exchange).await {
            Ok(Ok(Some(answer))) => answer,
            Ok(Ok(None)) => {
                (self.asked, self.expires) = before;
                return Err(Failed::Late);
            }
            Ok(Err(cause)) => {
                self.close();
                self.units.note_stray(request);
                self.units.note_silence(unit, sent);
                let cause = format!("{cause}; it may be at its limit of connections");
                return Err(self.fail(None, "lost the connection", &cause));
            }
            Err(_) => return Err(self.give_up(request, sent, limit < patience)),
        };
        // For a device that is no gateway, the answer's unit means nothing.
        if unit == u8::MAX {
            answer[HEAD] = unit;
        }
        let exception = match answer[HEAD..] {
            [from, code, exception] if (from, code) == (unit, function | EXCEPTION) => {
                Some(exception)
            }
            [from, code, ref data @ ..] if (from, code) == (unit, function) && fits(data) => None,
            _ => {
                self.slowest.add(since_boot() - sent);
                self.expire(Duration::ZERO);
                return Err(self.fail(Some(unit), "its answer does not fit the request", ""));
            }
        };
        self.note_flushed();
        if exception.is_some_and(|it| ABSENT.contains(&it)) {
            self.units.note_stray(request);
            self.units.note_absence(unit, sent);
            return Err(self.fail(Some(unit), "no answer", "the gateway cannot reach it"));
        }
        let took = since_boot() - sent;
        self.slowest.add(took);
        let is_believed = self.units.note_answer(request, took);
        self.unanswered -= u32::from(is_believed && exception != Some(NOT_DONE_YET));
        self.abandoned.retain(|it| kind(it.1) != kind(request));
        match exception {
            Some(it) => {
                let noted =
                    self.fail(Some(unit), &format!("it refuses {span}"), &explain(function, it));
                Err(if matches!(it, NOT_DONE_YET | BUSY) { noted } else { Failed::Refused })
            }
            None if is_believed => Ok(answer),
            None => Err(Failed::Doubted),
        }
    }

    /// How long to wait for an answer.
    fn patience(&self, request: Request) -> Duration {
        if !self.has_several_units || self.slowest().is_zero() {
            ANSWER
        } else if self.units.is_in_the_way(request.0.unit) {
            self.share().min(LEASE / 2)
        } else {
            self.share().min(self.units.haste(request, self.slowest()))
        }
    }

    /// What one of several units gets.
    fn share(&self) -> Duration {
        (2 * self.slowest()).clamp(TURN, ANSWER)
    }

    /// None if it is too late to send the request.
    async fn exchange(
        &mut self,
        request: &[u8],
        send_by: Option<Duration>,
        follows: bool,
    ) -> io::Result<Option<Vec<u8>>> {
        loop {
            let had_answered = self.has_answered();
            let answer = self.ask(request, send_by).await;
            self.keeps_connections |= had_answered && matches!(answer, Ok(Some(_)));
            // Some devices close a connection after each answer, or after every few.
            if answer.is_ok() || !self.has_answered() || !self.connect_wait.is_zero() {
                return answer;
            }
            if self.keeps_connections {
                self.dropped = self.flushed;
            }
            self.connection = None;
            self.connection = Some(Connection::open(&self.server, CONNECT).await?);
            if self.keeps_connections && follows {
                return Ok(None);
            }
        }
    }

    async fn ask(
        &mut self,
        request: &[u8],
        send_by: Option<Duration>,
    ) -> io::Result<Option<Vec<u8>>> {
        let connection = self.connection.as_mut().expect("the link is open");
        if !connection.send(request, send_by).await? {
            return Ok(None);
        }
        self.unanswered += 1;
        loop {
            let frame = self.connection.as_mut().expect("it is still open").receive().await?;
            if frame.starts_with(&request[..2]) {
                return Ok(Some(frame));
            }
            self.pass_over(&frame);
        }
    }

    /// Takes the late answers that have come. While a suspect waits, there may be no request to find them.
    pub fn listen(&mut self) {
        while self.has_suspect()
            && let Some(frame) = self.connection.as_mut().and_then(Connection::received)
        {
            self.pass_over(&frame);
        }
    }

    fn pass_over(&mut self, frame: &[u8]) {
        let is_its = |(number, ..): &(u16, _, _)| frame.starts_with(&number.to_be_bytes());
        let late = self.abandoned.iter().position(is_its).and_then(|it| self.abandoned.remove(it));
        if let Some((_, late, sent)) = late.filter(|_| frame[HEAD + 1] < EXCEPTION) {
            let now = since_boot();
            self.slowest.add(now - sent);
            self.asked = self.asked.and(Some(now));
            if now < sent + ANSWER {
                let is_last = self.abandoned.iter().all(|it| kind(it.1) != kind(late));
                self.units.note_late_answer(late, now - sent, is_last);
            }
        }
    }

    fn give_up(&mut self, request: Request, sent: Duration, is_in_the_way: bool) -> Failed {
        let (unit, waited) = (request.0.unit, since_boot() - sent);
        self.abandoned.push_front((self.transaction, request, sent));
        self.abandoned.truncate(ABANDONED);
        self.units.note_stray(request);
        if is_in_the_way && !self.units.is_silent(unit) {
            // It was cut short, so it may be only slow, and then its answer is never seen.
            self.slowest.add(waited);
        } else {
            self.units.note_silence(unit, sent);
        }
        if is_in_the_way && self.connect_wait.is_zero() || !self.is_open() {
            self.close();
        }
        self.expire(Duration::ZERO);
        self.fail(Some(unit), "no answer", &format!("waited {} ms", waited.as_millis()))
    }

    fn fail(&mut self, unit: Option<u8>, what: &str, detail: &str) -> Failed {
        self.troubles.note(unit, what, detail);
        Failed::Noted
    }
}

fn explain(function: u8, exception: u8) -> String {
    let meaning = match exception {
        1 if function >= 15 => "illegal function; if it has only 5 and 6, set `writes` to single",
        1 => "illegal function",
        2 => {
            "illegal data address; or set `max_registers` or `max_bits`, if it takes fewer at once"
        }
        3 => "illegal data value; set `max_registers` or `max_bits`, if it takes fewer at once",
        4 => "server device failure",
        NOT_DONE_YET => "acknowledged, but not done yet",
        BUSY => "server device busy",
        _ => "not a standard one",
    };
    format!("exception {exception} to function {function}, {meaning}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lit_device_that_is_slow_to_accept_is_waited_for_in_the_end() {
        let mut link = Link::new(&Mapped::default(), drop);
        let waits = [(); 4].map(|()| {
            link.open(Err(io::ErrorKind::TimedOut.into()));
            link.handshake(true)
        });
        assert!(waits.contains(&CONNECT) && waits.iter().all(|&wait| wait >= ANSWER));
    }
}
