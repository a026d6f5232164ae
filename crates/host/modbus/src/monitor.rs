//! The second channel, which keeps one bad bit in the gateway from a lamp or a scan.
//!
//! It has its own reading of the map and the catalogue, and checks the cells' checksums itself. It
//! decodes each write from the very bytes that are to leave, and each answer from its own copy. None
//! of that uses the code that made the write or the scan.

use crate::channel::Channel;
use crate::coding::{Coding, Format, Order};
use crate::cycle::Timing;
use crate::map::{Place, Table};
use crate::outputs::Source;
use crate::requests::Point;
use field::Output;
use std::collections::HashMap;
use std::time::Duration;
use trace::Kind;

pub struct Monitor {
    pub channel: Channel,
    pub timing: Timing,
    /// The read that is under way, by its bytes up to the function code.
    asked: Option<([u8; 8], Place)>,
    /// The answers of the scan that is being read.
    answers: Vec<(Place, Vec<u16>)>,
    /// For each lamp's head that was last sent a live value: when that is too old.
    lit_until: Vec<Option<Duration>>,
    /// For each unit: how many writes it has acknowledged in a row, while a head was left lit too long.
    passed_over: HashMap<u8, u32>,
    /// The unit of a write that is not acknowledged yet.
    writing: Option<u8>,
}

/// Where the channels differ.
pub struct Veto(pub Option<Place>);

impl Monitor {
    pub fn new(channel: Channel, timing: Timing) -> Self {
        let (asked, answers, passed_over, writing) = Default::default();
        let lit_until = vec![None; channel.outputs.heads.len()];
        Self { channel, timing, asked, answers, lit_until, passed_over, writing }
    }

    /// A lamp that the first channel has left lit, while its other writes keep the watchdog from tripping.
    pub fn find_forgotten(&mut self, now: Duration) -> Option<Place> {
        let (outputs, mut overdue) = (&self.channel.outputs, HashMap::new());
        for (head, until) in self.lit_until.iter_mut().enumerate() {
            until.take_if(|_| !outputs.driver.tenure(outputs.points(head)[0].state.stream).repeats);
            let first = outputs.heads[head].span.first;
            overdue.extend(until.filter(|&until| until < now).map(|_| (first.unit, first)));
        }
        self.passed_over.retain(|unit, _| overdue.contains_key(unit));
        let most = outputs.heads.len() as u32;
        overdue.into_values().find(|it| *self.passed_over.entry(it.unit).or_default() > most)
    }

    /// Passes a read, and a write that gives whole heads their safe or their live values. Returns the
    /// time by which it must have left.
    pub fn check_request(&mut self, frame: &[u8]) -> Result<Option<Duration>, Veto> {
        let (first, words) = decode_request(frame).ok_or(Veto(None))?;
        self.writing.take().and_then(|failed| self.passed_over.remove(&failed));
        let Some(words) = words else {
            self.asked = frame.first_chunk().map(|&start| (start, first));
            return Ok(None);
        };
        (self.asked, self.writing) = (None, Some(first.unit));
        self.check_write(first, &words).ok_or(Veto(Some(first)))
    }

    fn check_write(&mut self, mut place: Place, mut words: &[u16]) -> Option<Option<Duration>> {
        let heads = &self.channel.outputs.heads;
        let mut head = heads.binary_search_by_key(&place, |it| it.span.first).ok()?;
        let mut send_by = None;
        while !words.is_empty() {
            let span = self.channel.outputs.heads.get(head)?.span;
            let own = words.split_off(..span.count).filter(|_| span.first == place)?;
            self.channel.outputs.renew_safe(head);
            let outputs = &self.channel.outputs;
            if self.shows(head, own, |source| source.safe) {
                self.lit_until[head] = None;
            } else {
                let live = |source: &Source| match outputs.driver.output(source.stream) {
                    Output::Live { bits, .. } => Some(bits),
                    _ => None,
                };
                let until = outputs.until(head).filter(|_| self.shows(head, own, live))?;
                self.lit_until[head] = Some(until).filter(|_| !outputs.holds(head));
                let margin = match outputs.holds(head) {
                    true => self.timing.silence(),
                    false => self.timing.margin(),
                };
                send_by = send_by.into_iter().chain([until.saturating_sub(margin)]).min();
            }
            (head, place.address) = (head + 1, span.end() as u16);
        }
        Some(send_by)
    }

    fn shows(&self, head: usize, words: &[u16], bits: impl Fn(&Source) -> Option<u64>) -> bool {
        let (outputs, points) = (&self.channel.outputs, self.channel.outputs.points(head));
        points.iter().all(|point| {
            let kind = &outputs.driver.stream_signal(point.state.stream).column.kind;
            bits(&point.state).is_some_and(|it| stands_for(point, points[0].place, words, it, kind))
        })
    }

    pub fn begin_scan(&mut self) {
        self.answers.clear();
    }

    /// Keeps its own copy of the answer to the read that is under way.
    pub fn hear(&mut self, frame: &[u8]) {
        if let Some(unit) = self.writing.take_if(|_| matches!(frame.get(7), Some(5 | 6 | 15 | 16)))
        {
            self.passed_over.entry(unit).and_modify(|count| *count += 1);
        }
        let Some((start, first)) = self.asked else { return };
        if let [high, low, _, _, _, _, unit, function, count, data @ ..] = frame
            && [*high, *low, *function] == [start[0], start[1], start[7]]
            && (*unit == first.unit || first.unit == u8::MAX)
            && usize::from(*count) == data.len()
        {
            self.answers.retain(|(other, _)| *other != first);
            self.answers.push((first, unpack(data, first.table)));
        }
    }

    /// Passes a scan that has each of a unit's inputs, with the value that the device gave.
    pub fn check_scan<'a>(
        &self,
        unit: u8,
        mut scan: impl Iterator<Item = (&'a str, u64)>,
    ) -> Result<(), Veto> {
        let inputs = self.channel.units.get(&unit).ok_or(Veto(None))?;
        let mut answers = self.answers.iter().peekable();
        let mut answer = None;
        for point in inputs.requests.iter().flatten() {
            if inputs.driver.is_dropped(point.state) {
                continue;
            }
            while let Some(next) = answers.next_if(|(first, _)| *first <= point.place) {
                answer = Some(next);
            }
            let kind = &inputs.driver.input_signal(point.state).column.kind;
            let agrees = answer.zip(scan.next()).is_some_and(|((first, words), (name, bits))| {
                name == point.name && stands_for(point, *first, words, bits, kind)
            });
            if !agrees {
                return Err(Veto(Some(point.place)));
            }
        }
        scan.next().map_or(Ok(()), |_| Err(Veto(None)))
    }
}

/// A request's first address, and its words if it is a write.
fn decode_request(frame: &[u8]) -> Option<(Place, Option<Vec<u16>>)> {
    let &[_, _, 0, 0, 0, length, unit, function, a, b, c, d, ref rest @ ..] = frame else {
        return None;
    };
    let [address, number] = [[a, b], [c, d]].map(u16::from_be_bytes);
    let table = match function {
        1 | 5 | 15 => Table::Coil,
        2 => Table::Discrete,
        3 | 6 | 16 => Table::Holding,
        4 => Table::Input,
        _ => return None,
    };
    let words = match (function, rest) {
        _ if usize::from(length) != 6 + rest.len() => return None,
        (1..=4, []) => None,
        (5, []) if number == 0 || number == 0xff00 => Some(vec![number >> 15]),
        (6, []) => Some(vec![number]),
        (15 | 16, [bytes, data @ ..]) if usize::from(*bytes) == data.len() => {
            Some(unpack(data, table).get(..usize::from(number))?.to_vec())
        }
        _ => return None,
    };
    Some((Place { unit, table, address }, words))
}

fn unpack(data: &[u8], table: Table) -> Vec<u16> {
    match table {
        Table::Coil | Table::Discrete => {
            data.iter().flat_map(|byte| (0..8).map(move |it| u16::from(byte >> it & 1))).collect()
        }
        _ => data.as_chunks().0.iter().map(|&pair| u16::from_be_bytes(pair)).collect(),
    }
}

/// Whether a point has this value, among the `words` that begin at `first`.
fn stands_for<T>(point: &Point<T>, first: Place, words: &[u16], bits: u64, kind: &Kind) -> bool {
    let offset = point.place.address.checked_sub(first.address).map(usize::from);
    let offset =
        offset.filter(|_| (first.unit, first.table) == (point.place.unit, point.place.table));
    let Some(words) = offset.and_then(|offset| words.get(offset..)) else { return false };
    match &point.coding {
        Coding::Bit { on, .. } => words.first() == Some(&u16::from(bits == *on)),
        Coding::Coded(format, order, codes) => {
            number(words, *format, *order).is_some_and(|code| codes.contains(&(bits, code)))
        }
        Coding::Number(format, order) => {
            let wanted = match (format, kind) {
                (Format::Float { words: 2 }, _) => (f64::from_bits(bits) as f32).to_bits().into(),
                (Format::Integer { .. }, &Kind::Int { max, .. }) if max <= i64::MAX.into() => {
                    bits.cast_signed().into()
                }
                _ => i128::from(bits),
            };
            number(words, *format, *order) == Some(wanted)
        }
    }
}

/// The number in the first registers. A float's is its bits.
fn number(words: &[u16], format: Format, order: Order) -> Option<i128> {
    let (Format::Integer { words: count, .. } | Format::Float { words: count }) = format;
    let word = |at: usize| {
        let word = *words.get(if order.reverses_words { count - 1 - at } else { at })?;
        let word = if order.swaps_bytes { word.rotate_left(8) } else { word };
        let has_sign = at == 0 && matches!(format, Format::Integer { is_signed: true, .. });
        Some(if has_sign { word.cast_signed().into() } else { i128::from(word) })
    };
    (0..count).try_fold(0, |sum: i128, at| Some(sum.checked_mul(0x1_0000)? + word(at)?))
}
