//! The second channel, which keeps one bad bit in the gateway from a lamp or a scan.
//!
//! It has its own reading of the map. It decodes each write from the very bytes that are to leave, and each
//! answer from its own copy. None of that uses the code that made the write or the scan.
//!
//! It takes values from the first channel's drivers, which have two channels of their own. So both see the same
//! samples and the same plan, and no timing can make them differ.

use crate::coding::{Coding, Format, Order};
use crate::cycle::Timing;
use crate::layout::{Layout, Point};
use crate::map::{Place, Table};
use crate::{inputs, outputs};
use field::{Driver, Input, Stream};
use std::collections::BTreeMap;
use std::time::Duration;
use trace::Kind;

pub struct Monitor {
    pub timing: Timing,
    /// In the order of their places, as are each unit's inputs. Each has its signal, if this host has that.
    outputs: Vec<(Point, Option<Stream>)>,
    inputs: BTreeMap<u8, Vec<(Point, Option<Input>)>>,
    /// The read that is under way, by its bytes up to the function code.
    asked: Option<([u8; 8], Place)>,
    /// The answers of the scan that is being read.
    answers: Vec<(Place, Vec<u16>)>,
}

/// Where the channels differ.
pub struct Veto(pub Option<Place>);

impl Monitor {
    /// The `layout` is from its own reading of the map.
    pub fn new(Layout { reads, writes, timing }: Layout) -> Self {
        fn flat<T>(requests: Vec<Vec<Point>>) -> Vec<(Point, Option<T>)> {
            requests.into_iter().flatten().map(|point| (point, None)).collect()
        }
        let inputs = reads.into_iter().map(|(unit, reads)| (unit, flat(reads))).collect();
        Self { timing, outputs: flat(writes), inputs, asked: None, answers: Vec::new() }
    }

    /// For when the first channel has joined the streams of a plan.
    pub fn join_outputs(&mut self, driver: &mut Driver) -> Result<(), field::Error> {
        for (point, stream) in &mut self.outputs {
            if stream.is_none() && driver.has_stream(&point.signal) {
                *stream = Some(driver.listen(&point.signal)?);
            }
        }
        Ok(())
    }

    pub fn join_inputs(&mut self, unit: u8, driver: &Driver) {
        for (point, input) in self.inputs.get_mut(&unit).into_iter().flatten() {
            *input = inputs::find(driver, point);
        }
    }

    /// Passes a read, and a write that sets all of its unit's lamps, and gives whole heads their safe or their live values.
    /// Returns the time by which it must have left.
    pub fn check_request(
        &mut self,
        frame: &[u8],
        driver: &Driver,
    ) -> Result<Option<Duration>, Veto> {
        let (first, words) = decode_request(frame).ok_or(Veto(None))?;
        self.asked = frame.first_chunk().map(|&start| (start, first)).filter(|_| words.is_none());
        words.map_or(Ok(None), |it| self.check_write(first, &it, driver).ok_or(Veto(Some(first))))
    }

    fn check_write(
        &self,
        first: Place,
        words: &[u16],
        driver: &Driver,
    ) -> Option<Option<Duration>> {
        let unit = self.outputs.iter().filter(|it| it.0.place.unit == first.unit);
        let (unit, mut next, mut send_by) = (Vec::from_iter(unit), first, None);
        let mut left = words.len();
        let is_head = |a: &&(Point, _), b: &&(Point, _)| {
            a.0.lamp() == b.0.lamp() && a.0.span().gap_to(b.0.place) == Some(0)
        };
        for head in unit.chunk_by(is_head) {
            let is_lamp = head[0].0.duty.safe().is_some();
            if head[0].0.place != next || left == 0 {
                (!is_lamp).then_some(())?;
                continue;
            }
            let count = head.iter().map(|it| it.0.coding.words()).sum();
            (left, next.address) =
                (left.checked_sub(count)?, next.address.wrapping_add(count as u16));
            let shows = |point: &Point, bits| stands_for(point, first, words, bits);
            if head.iter().all(|(point, _)| point.duty.safe().is_some_and(|it| shows(point, it))) {
                continue;
            }
            let needed = if is_lamp { self.timing.unattended() } else { self.timing.under_way() };
            for (point, stream) in head {
                let live = outputs::live(driver, (*stream)?)?;
                shows(point, live.bits()?).then_some(())?;
                let last = outputs::until(live)?.saturating_sub(needed);
                send_by = send_by.into_iter().chain([last]).min();
            }
        }
        (left == 0).then_some(send_by)
    }

    pub fn begin_scan(&mut self) {
        self.answers.clear();
    }

    /// Keeps its own copy of the answer to the read that is under way.
    pub fn hear(&mut self, frame: &[u8]) {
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
        let inputs = self.inputs.get(&unit).ok_or(Veto(None))?;
        let mut answers = self.answers.iter().peekable();
        let mut answer = None;
        for (point, _) in inputs.iter().filter(|it| it.1.is_some()) {
            while let Some(next) = answers.next_if(|(first, _)| *first <= point.place) {
                answer = Some(next);
            }
            let agrees = answer.zip(scan.next()).is_some_and(|((first, words), (name, bits))| {
                name == point.signal && stands_for(point, *first, words, bits)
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
fn stands_for(point: &Point, first: Place, words: &[u16], bits: u64) -> bool {
    let offset = point.place.address.checked_sub(first.address).map(usize::from);
    let offset =
        offset.filter(|_| (first.unit, first.table) == (point.place.unit, point.place.table));
    let Some(words) = offset.and_then(|offset| words.get(offset..)) else { return false };
    match &point.coding {
        Coding::Bit { on } => words.first() == Some(&u16::from(bits == *on)),
        Coding::Coded(format, order, codes) => {
            number(words, *format, *order).is_some_and(|code| codes.contains(&(bits, code)))
        }
        Coding::Number(format, order) => {
            let wanted = match (format, &point.kind) {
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
