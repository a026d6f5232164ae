//! The second channel, which keeps one bad bit in the gateway from a lamp or a scan.
//!
//! It has its own reading of the map. It decodes each write from the very bytes that are to leave, and each
//! answer from its own copy. None of that uses the code that made the write or the scan.
//!
//! It takes values from the first channel's drivers, which have two channels of their own. So both see the same
//! samples and the same plan, and no timing can make them differ.

use crate::channel::Channel;
use crate::coding::{Coding, Format, Order};
use crate::cycle::Timing;
use crate::layout::Fault;
use crate::map::{Limits, Mapped, Place, Row, Table};
use crate::outputs::{self, Source, lamp_name};
use crate::requests::{self, Point, Span};
use field::{Driver, Input, Output, Stream};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;
use trace::Kind;

pub struct Monitor {
    pub timing: Timing,
    /// In the order of their places, as are each unit's inputs.
    heads: Vec<Head>,
    inputs: BTreeMap<u8, Vec<Point<Input>>>,
    /// The read that is under way, by its bytes up to the function code.
    asked: Option<([u8; 8], Place)>,
    /// The answers of the scan that is being read.
    answers: Vec<(Place, Vec<u16>)>,
    /// The heads of the last request that has passed.
    passed: Range<usize>,
    /// The unit of a write that is not acknowledged yet.
    writing: Option<u8>,
}

struct Head {
    points: Vec<Point<Source>>,
    /// Those of its whole output or record on this device.
    streams: Vec<Stream>,
    /// When the lamp's value is too old, in the last write that has passed and in the last that has left. None for
    /// the safe value.
    passed_until: Option<Duration>,
    lit_until: Option<Duration>,
    /// The words of those two writes.
    passed_words: Vec<u16>,
    lit_words: Vec<u16>,
    /// How many writes its unit has acknowledged in a row, since that value has been too old.
    passed_over: usize,
}

/// Where the channels differ.
pub struct Veto(pub Option<Place>);

impl Head {
    fn new(points: Vec<Point<Source>>) -> Self {
        let (streams, passed_until, lit_until, passed_words, lit_words, passed_over) =
            Default::default();
        Self { points, streams, passed_until, lit_until, passed_words, lit_words, passed_over }
    }

    fn first(&self) -> Place {
        self.points[0].place
    }

    fn until(&self, driver: &Driver) -> Option<Duration> {
        self.streams.iter().map(|&it| outputs::until(driver.output(it))).min()?
    }

    /// None unless these words stand for its live value.
    fn lasts_until(&self, words: &[u16], driver: &Driver) -> Option<Duration> {
        let live = |source: &Source| match driver.output(source.stream) {
            Output::Live { bits, .. } => Some(bits),
            _ => None,
        };
        self.until(driver).filter(|_| self.shows(words, driver, live))
    }

    fn shows(&self, words: &[u16], driver: &Driver, bits: impl Fn(&Source) -> Option<u64>) -> bool {
        self.points.iter().all(|point| {
            let kind = &driver.stream_signal(point.state.stream).column.kind;
            bits(&point.state).is_some_and(|it| stands_for(point, self.first(), words, it, kind))
        })
    }
}

impl Monitor {
    /// `device` is its own reading of the map, which the `first` channel has accepted.
    pub fn new(device: &Mapped, first: &mut Channel, timing: Timing) -> Result<Self, Fault> {
        let (heads, inputs, asked, answers, passed, writing) = Default::default();
        let mut monitor = Self { timing, heads, inputs, asked, answers, passed, writing };
        let mut writes = Vec::new();
        for row in &device.rows {
            monitor
                .add(row, device.limits, first, &mut writes)
                .map_err(|cause| (row.line, cause))?;
        }
        let mut lamps = HashMap::<String, BTreeSet<_>>::new();
        for point in writes.iter().flatten() {
            lamps.entry(lamp_name(point).into()).or_default().insert(point.state.stream);
        }
        for points in writes {
            let heads = points.chunk_by(|a, b| lamp_name(a) == lamp_name(b));
            let (sizes, mut points) = (Vec::from_iter(heads.map(<[_]>::len)), points.into_iter());
            for size in sizes {
                let mut head = Head::new(points.by_ref().take(size).collect());
                head.streams.extend(&lamps[lamp_name(&head.points[0])]);
                monitor.heads.push(head);
            }
        }
        Ok(monitor)
    }

    fn add(
        &mut self,
        row: &Row,
        limits: Limits,
        first: &mut Channel,
        writes: &mut Vec<Vec<Point<Source>>>,
    ) -> Result<(), String> {
        let (driver, Place { unit, table, .. }) = (&mut first.outputs.driver, row.place);
        match first.units.get(&unit).filter(|_| !driver.has_stream(&row.signal)) {
            Some(inputs) => self.inputs.entry(unit).or_default().push(inputs.point(row)?),
            None => {
                let stream = driver.listen(&row.signal).map_err(|cause| cause.to_string())?;
                requests::add(
                    writes,
                    first.outputs.point(row, stream)?,
                    limits.most_written(table),
                );
            }
        }
        Ok(())
    }

    /// For whenever the first channel settles what a head is to show. Gives when its live value is too old.
    pub fn follow(&mut self, head: usize, driver: &Driver) -> Option<Duration> {
        let head = &mut self.heads[head];
        outputs::renew_safe(&mut head.points, driver);
        head.lit_until.take_if(|_| !head.streams.iter().all(|&it| driver.tenure(it).repeats));
        // A value that has not changed need not be written again.
        if head.lit_until.is_some()
            && let Some(until) = head.lasts_until(&head.lit_words, driver)
        {
            (head.lit_until, head.passed_over) = (Some(until), 0);
            return Some(until);
        }
        head.until(driver)
    }

    /// A lamp that the first channel has left lit, while its other writes keep the watchdog from tripping. This
    /// counts writes and not time: however slowly a sound gateway runs, each head has its turn in this cycle or the next.
    pub fn find_forgotten(&self) -> Option<Place> {
        let is_forgotten =
            |it: &&Head| it.lit_until.is_some() && it.passed_over > 2 * self.heads.len();
        self.heads.iter().find(is_forgotten).map(Head::first)
    }

    /// For when a cycle may have been cut short, so that heads have lost their turns.
    pub fn note_break(&mut self) {
        self.heads.iter_mut().for_each(|head| head.passed_over = 0);
    }

    fn heads_of(&mut self, unit: u8) -> impl Iterator<Item = &mut Head> {
        self.heads.iter_mut().filter(move |head| head.first().unit == unit)
    }

    /// Passes a read, and a write that gives whole heads their safe or their live values. Returns the
    /// time by which it must have left.
    pub fn check_request(
        &mut self,
        frame: &[u8],
        driver: &Driver,
    ) -> Result<Option<Duration>, Veto> {
        let (first, words) = decode_request(frame).ok_or(Veto(None))?;
        if let Some(failed) = self.writing.take() {
            self.heads_of(failed).for_each(|head| head.passed_over = 0);
        }
        (self.asked, self.passed) = (None, 0..0);
        let Some(words) = words else {
            self.asked = frame.first_chunk().map(|&start| (start, first));
            return Ok(None);
        };
        self.check_write(first, &words, driver).ok_or(Veto(Some(first)))
    }

    fn check_write(
        &mut self,
        mut place: Place,
        mut words: &[u16],
        driver: &Driver,
    ) -> Option<Option<Duration>> {
        let first = self.heads.binary_search_by_key(&place, Head::first).ok()?;
        let (mut next, mut send_by) = (first, None);
        while !words.is_empty() {
            let head = self.heads.get_mut(next)?;
            let span = Span::of(&head.points);
            let own = words.split_off(..span.count).filter(|_| span.first == place)?;
            head.passed_until = None;
            own.clone_into(&mut head.passed_words);
            if !head.shows(own, driver, |source| source.safe) {
                let (until, holds) =
                    (head.lasts_until(own, driver)?, head.points[0].state.safe.is_none());
                head.passed_until = Some(until).filter(|_| !holds);
                let margin = if holds { self.timing.silence() } else { self.timing.margin() };
                send_by = send_by.into_iter().chain([until.saturating_sub(margin)]).min();
            }
            (next, place.address) = (next + 1, span.end() as u16);
        }
        self.passed = first..next;
        Some(send_by)
    }

    /// The last request that has passed has left.
    pub fn note_sent(&mut self) {
        for head in &mut self.heads[self.passed.clone()] {
            (head.lit_until, head.passed_over) = (head.passed_until, 0);
            head.lit_words.clone_from(&head.passed_words);
            self.writing = Some(head.first().unit);
        }
    }

    pub fn begin_scan(&mut self) {
        self.answers.clear();
    }

    /// Keeps its own copy of the answer to the read that is under way.
    pub fn hear(&mut self, frame: &[u8], now: Duration) {
        if let Some(unit) = self.writing.take_if(|_| matches!(frame.get(7), Some(5 | 6 | 15 | 16)))
        {
            let overdue = self.heads_of(unit).filter(|it| it.lit_until.is_some_and(|it| it < now));
            overdue.for_each(|head| head.passed_over += 1);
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
        driver: &Driver,
        mut scan: impl Iterator<Item = (&'a str, u64)>,
    ) -> Result<(), Veto> {
        let inputs = self.inputs.get(&unit).ok_or(Veto(None))?;
        let mut answers = self.answers.iter().peekable();
        let mut answer = None;
        for point in inputs {
            if driver.is_dropped(point.state) {
                continue;
            }
            while let Some(next) = answers.next_if(|(first, _)| *first <= point.place) {
                answer = Some(next);
            }
            let kind = &driver.input_signal(point.state).column.kind;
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
