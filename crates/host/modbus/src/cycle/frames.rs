//! Requests and answers as bytes. The library does not check that an answer fits its request.

use crate::layout::Span;
use crate::map::Table;
use rmodbus::client::ModbusRequest;

/// A frame's bytes before its unit: transaction, protocol and length.
pub const HEADER: usize = 6;

const EXCEPTION: u8 = 0x80;
/// The exceptions by which a serial gateway says that a unit is not there.
const ABSENT: [u8; 2] = [0x0a, 0x0b];
/// The exception by which a device says that it is still at work on the request.
const NOT_DONE_YET: u8 = 5;
const BUSY: u8 = 6;

pub struct Request {
    pub span: Span,
    pub frame: Vec<u8>,
    pub is_write: bool,
    call: ModbusRequest,
}

pub enum Answer {
    /// With the words of a read. A bit is a word that is 0 or 1.
    Done(Vec<u16>),
    Absent,
    Refused {
        is_busy: bool,
        cause: String,
    },
}

impl Request {
    pub fn read(transaction: u16, span: Span) -> Self {
        let (mut call, mut frame) =
            (ModbusRequest::new_tcp_udp(span.first.unit, transaction), Vec::new());
        let (first, count) = (span.first.address, span.count as u16);
        let made = match span.first.table {
            Table::Coil => call.generate_get_coils(first, count, &mut frame),
            Table::Discrete => call.generate_get_discretes(first, count, &mut frame),
            Table::Holding => call.generate_get_holdings(first, count, &mut frame),
            Table::Input => call.generate_get_inputs(first, count, &mut frame),
        };
        made.expect("a span is within the protocol's limits");
        Self { span, frame, is_write: false, call }
    }

    /// `is_single` chooses functions 5 and 6.
    pub fn write(transaction: u16, span: Span, words: &[u16], is_single: bool) -> Self {
        let (mut call, mut frame) =
            (ModbusRequest::new_tcp_udp(span.first.unit, transaction), Vec::new());
        let (first, bits) = (span.first.address, words.iter().map(|&word| word != 0));
        let made = match (span.first.table.has_bits(), is_single) {
            (true, true) => call.generate_set_coil(first, words[0] != 0, &mut frame),
            (true, false) => call.generate_set_coils_bulk(first, &Vec::from_iter(bits), &mut frame),
            (false, true) => call.generate_set_holding(first, words[0], &mut frame),
            (false, false) => call.generate_set_holdings_bulk(first, words, &mut frame),
        };
        made.expect("a span is within the protocol's limits");
        Self { span, frame, is_write: true, call }
    }

    pub fn is_like(&self, other: &Self) -> bool {
        self.frame[HEADER..] == other.frame[HEADER..]
    }

    /// Whether a frame has this request's number.
    pub fn is_meant_by(&self, frame: &[u8]) -> bool {
        frame.starts_with(&self.frame[..2])
    }

    /// None if the frame is no last word on this request.
    pub fn answer(&self, frame: &[u8]) -> Option<Answer> {
        let (unit, function) = (self.frame[HEADER], self.frame[HEADER + 1]);
        let &[from, code, ref data @ ..] = frame.get(HEADER..)? else { return None };
        // For a device that is no gateway, the answer's unit means nothing.
        if from != unit && unit != u8::MAX || code & !EXCEPTION != function {
            return None;
        }
        match *data {
            _ if code == function => self.words(frame, data).map(Answer::Done),
            [exception] if ABSENT.contains(&exception) => Some(Answer::Absent),
            [exception] if exception != NOT_DONE_YET => Some(Answer::Refused {
                is_busy: exception == BUSY,
                cause: explain(function, exception),
            }),
            _ => None,
        }
    }

    fn words(&self, frame: &[u8], data: &[u8]) -> Option<Vec<u16>> {
        if self.is_write {
            // The answer repeats the address, and the count or the one value.
            return (data == &self.frame[HEADER + 2..HEADER + 6]).then(Vec::new);
        }
        let (first, bytes) = (self.span.first, self.span.bytes());
        if data.len() != 1 + bytes || usize::from(data[0]) != bytes {
            return None;
        }
        let (mut frame, mut bits, mut words) = (frame.to_vec(), Vec::new(), Vec::new());
        frame[HEADER] = first.unit;
        match first.table.has_bits() {
            true => self.call.parse_bool(&frame, &mut bits).ok()?,
            false => self.call.parse_u16(&frame, &mut words).ok()?,
        }
        words.extend(bits.into_iter().map(u16::from));
        Some(words)
    }
}

pub fn is_put_off(frame: &[u8]) -> bool {
    matches!(frame.get(HEADER..), Some([_, EXCEPTION..=u8::MAX, NOT_DONE_YET]))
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
        BUSY => "server device busy",
        8 => "memory parity error",
        _ => "not a standard one",
    };
    format!("exception {exception} to function {function}, {meaning}")
}
