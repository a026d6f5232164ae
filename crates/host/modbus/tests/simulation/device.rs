//! A serial gateway. It puts the requests of all connections, closed ones too, on one line in their
//! order. A plain device is a gateway with one unit. Times are in milliseconds.

use std::collections::{BTreeMap, BTreeSet};

/// What befalls one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It takes this long.
    Slow(u64),
    Refused(u8),
    /// It is carried out, and the answer has another shape.
    Misfit,
    Ignored,
    /// It gets no answer, and is carried out after this long.
    Held(u64),
    /// The same, and the connection is closed at once.
    Dropped(u64),
    /// Its answer is given for the unit's next request, which is not carried out.
    Swapped,
    /// The serial gateway says by itself that it is busy.
    Busy,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub at: u64,
    pub connection: u64,
    pub unit: u8,
    pub address: u16,
    /// Empty for a read.
    pub words: Vec<u16>,
    frame: Vec<u8>,
}

impl Request {
    pub fn parse(frame: &[u8], at: u64, connection: u64) -> Self {
        let word = |at: usize| u16::from_be_bytes([frame[at], frame[at + 1]]);
        let words = (13..frame.len()).step_by(2).map(word).collect();
        let (unit, address) = (frame[6], word(8));
        Self { at, connection, unit, address, words, frame: frame.to_vec() }
    }

    pub fn is_write(&self) -> bool {
        !self.words.is_empty()
    }

    pub fn word(&self, address: u16) -> Option<u16> {
        self.words.get(usize::from(address.checked_sub(self.address)?)).copied()
    }

    fn reply(&self, function: u8, data: &[u8]) -> Vec<u8> {
        [&self.frame[..5], &[2 + data.len() as u8, self.unit, function], data].concat()
    }

    /// Each input register holds its own address.
    fn answer(&self) -> Vec<u8> {
        match self.is_write() {
            true => self.reply(16, &self.frame[8..12]),
            false => self.reply(self.frame[7], &[2, self.frame[8], self.frame[9]]),
        }
    }

    fn exception(&self, code: u8) -> Vec<u8> {
        self.reply(self.frame[7] | 0x80, &[code])
    }
}

pub enum Happening {
    CarriedOut(Request),
    Answer(u64, Vec<u8>),
    Accepted(u64),
    Closed(u64),
}

pub type Faults = Box<dyn FnMut(&Request) -> Option<Fault>>;

#[derive(Default)]
pub struct Device {
    pub answer: u64,
    /// For how long a dead unit takes the line, and whether the gateway then says so.
    pub own_timeout: u64,
    pub reports_absence: bool,
    pub connect_wait: u64,
    pub max_requests: Option<u32>,
    pub dead: BTreeSet<u8>,
    pub faults: Option<Faults>,
    /// A connection that delivers nothing.
    pub silent: Option<u64>,
    pub accepts_in: u64,
    /// How many requests have found another under way.
    pub collisions: u32,
    busy_until: u64,
    ready_at: u64,
    answered: u32,
    swapped: BTreeMap<u8, Vec<u8>>,
    agenda: Vec<(u64, Happening)>,
}

impl Device {
    pub fn connect(&mut self, connection: u64, now: u64) {
        (self.ready_at, self.answered) = (now + self.accepts_in + self.connect_wait, 0);
        self.agenda.push((now + self.accepts_in, Happening::Accepted(connection)));
    }

    pub fn close(&mut self, connection: u64, at: u64) {
        self.agenda.push((at, Happening::Closed(connection)));
    }

    /// Another master asks for so long, unless its last request is still under way.
    pub fn serve_another_master(&mut self, now: u64, time: u64, its_end: &mut u64) {
        if now >= *its_end {
            self.busy_until = self.busy_until.max(now) + time;
            *its_end = self.busy_until;
        }
    }

    pub fn receive(&mut self, request: Request) {
        let Request { at: now, connection, unit, .. } = request;
        assert!(now >= self.ready_at, "{request:?} came in the wait after connecting");
        if self.silent == Some(connection) {
            return;
        }
        self.collisions += u32::from(now < self.busy_until);
        let fault = self.faults.as_mut().and_then(|choose| choose(&request));
        let swapped = if fault == Some(Fault::Busy) { None } else { self.swapped.remove(&unit) };
        let (time, is_carried_out, answer) = match (fault, swapped) {
            _ if self.dead.contains(&unit) => {
                (self.own_timeout, false, self.reports_absence.then(|| request.exception(11)))
            }
            (_, Some(old)) => (self.answer, false, Some([&request.frame[..2], &old[2..]].concat())),
            (None, _) => (self.answer, true, Some(request.answer())),
            (Some(Fault::Slow(time)), _) => (time, true, Some(request.answer())),
            (Some(Fault::Refused(code)), _) => (self.answer, false, Some(request.exception(code))),
            (Some(Fault::Misfit), _) => (self.answer, true, Some(request.reply(6, &[0; 4]))),
            (Some(Fault::Busy), _) => (1, false, Some(request.exception(6))),
            (Some(Fault::Ignored), _) => (0, false, None),
            (Some(Fault::Held(time)), _) => (time, true, None),
            (Some(Fault::Dropped(time)), _) => {
                self.close(connection, now);
                (time, true, None)
            }
            (Some(Fault::Swapped), _) => {
                self.swapped.insert(unit, request.answer());
                (0, true, None)
            }
        };
        self.busy_until = self.busy_until.max(now) + time;
        let end = self.busy_until;
        self.agenda.extend(is_carried_out.then_some((end, Happening::CarriedOut(request))));
        if let Some(answer) = answer {
            self.agenda.push((end, Happening::Answer(connection, answer)));
            self.answered += 1;
            if Some(self.answered) == self.max_requests {
                self.close(connection, end + 1);
            }
        }
    }

    pub fn next(&mut self, now: u64) -> Option<Happening> {
        let due = self.agenda.iter().position(|it| it.0 <= now)?;
        Some(self.agenda.remove(due).1)
    }
}
