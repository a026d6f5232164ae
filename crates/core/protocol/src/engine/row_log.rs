//! Logs the rows that stages export, so that a standby can show them before it has made them again.
//!
//! Neighbours that start together need each other's rows to replay. From snapshots alone they would
//! trade them one tick a hop. With these, each has all that it needs after one hop. They only save
//! time: a row that is not logged is made again as usual.
//!
//! ```text
//!   one trigger's batch | buffer, tick, row | buffers + buffer, tick, step, lag | ..     cut into `Record::Rows`
//! ```
//!
//! The second kind of item [dates](super::dates) a row. `step` leads to its `same_tick` from the time before in the
//! entry. `lag` is one more than the time from its `oldest` to that, or else zero.

use super::{DATED_ROWS, Engine, Source};
use crate::age::{Bridge, Code, Stamp, Stamps};
use crate::appender::Appender;
use crate::entry::Record;
use crate::ring::{Rings, Tick};
use crate::rows::{longest_row, put_row, take_row};
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use machine::program::{self, Program};
use port::bytes::{MAX_VARINT, Pen, Put, Take};

/// A batch holds this many ticks, so that the log catches up with a stage that has made up time.
const TICKS_PER_BATCH: usize = 2;
const LONGEST_DATE: usize = 4 * MAX_VARINT;
/// The most that the dates of a snapshot's rows take. The oldest rows go without.
const SNAPSHOT_DATES: usize = 4 * Appender::MAX_PIECE;

#[derive(Clone, Debug)]
pub struct RowLog {
    /// Each stage that exports, and its first row that this boot has not logged.
    stages: Box<[(usize, Tick)]>,
    bytes: Box<[u8]>,
}

struct Batch<'a> {
    out: Pen<'a>,
    /// Of the last item.
    tick: Tick,
    time: Code,
}

impl<'a> Batch<'a> {
    #[inline(always)]
    fn begin(bytes: &'a mut [u8], log: &mut Appender) -> Self {
        Self { out: Pen { bytes, at: 0 }, tick: 0, time: log.date_inputs() }
    }

    #[inline(always)]
    fn put_head(&mut self, kind: usize, tick: Tick) {
        self.out.put(kind);
        self.out.put(tick.wrapping_sub(core::mem::replace(&mut self.tick, tick)));
    }

    #[inline(always)]
    fn put_date(&mut self, rings: &Rings, (buffer, tick): (usize, Tick), log: &Appender) {
        let Stamps { same_tick, oldest } = rings.stamps(buffer, tick);
        if let Some(time) = log.ages.code(same_tick) {
            self.put_head(rings.len() + buffer, tick);
            self.out.put(time - core::mem::replace(&mut self.time, time));
            self.out.put(log.ages.code(oldest).map_or(0, |oldest| (time - oldest) as u64 + 1));
        }
    }
}

fn exporting_stages(program: &Program) -> impl Iterator<Item = (usize, &program::Buffer)> {
    let is_stage = |buffer: &program::Buffer| matches!(buffer.source, program::Source::Stage(_));
    program.buffers.iter().enumerate().filter(move |(_, it)| is_stage(it) && !it.exports.is_empty())
}

impl RowLog {
    /// The most that one tick adds to the log.
    pub fn tick_bytes(program: &Program) -> usize {
        exporting_stages(program).map(|(_, it)| MAX_VARINT + longest_row(it.width as usize)).sum()
    }

    pub fn new(program: &Program, engine: &Engine) -> Self {
        let stages = exporting_stages(program).map(|(at, _)| (at, engine.rings[at].head()));
        let stages: Box<[_]> = stages.collect();
        let room = Self::tick_bytes(program) + stages.len() * (MAX_VARINT + LONGEST_DATE);
        Self { stages, bytes: vec![0; SNAPSHOT_DATES.max(TICKS_PER_BATCH * room)].into() }
    }

    /// Ends the trigger's entry with the rows that are new.
    #[inline(never)]
    pub fn append(&mut self, engine: &Engine, log: &mut Appender) {
        let mut batch = Batch::begin(&mut self.bytes, log);
        for (buffer, next) in &mut self.stages {
            let rows = engine.rings.rows(*buffer);
            let first = rows.tail().max(*next);
            *next = rows.head().min(first + TICKS_PER_BATCH as Tick).max(first);
            for tick in first..*next {
                batch.put_head(*buffer, tick);
                let before = || (tick > rows.tail()).then(|| rows.row(tick - 1));
                put_row(&mut batch.out, (rows.width(), |at| at), rows.row(tick), before);
                batch.put_date(&engine.rings, (*buffer, tick), log);
            }
        }
        log.rows(batch.out.written());
    }

    /// For a snapshot that has just begun. A restart reads nothing from before that.
    #[inline(never)]
    pub fn date_snapshot(&mut self, engine: &Engine, log: &mut Appender) {
        if !log.has_room() {
            return;
        }
        log.repeat_echoes();
        let mut batch = Batch::begin(&mut self.bytes, log);
        for back in 1..=DATED_ROWS {
            for &buffer in &engine.makers {
                let (ring, room) = (&engine.rings[buffer], SNAPSHOT_DATES - batch.out.at);
                if (back == 1 || ring.head() - back >= ring.tail()) && room >= LONGEST_DATE {
                    batch.put_date(&engine.rings, (buffer, ring.head() - back), log);
                }
            }
        }
        log.rows(batch.out.written());
        log.flush();
    }
}

impl Engine {
    /// Takes the records that follow the restored snapshot. `None` if a batch is not this program's.
    pub fn recall_rows(&mut self, entries: &[Vec<Record>], mut bridge: Bridge) -> Option<()> {
        let heads = Vec::from_iter(self.rings.iter().map(|ring| ring.head()));
        let (mut batch, mut first_time) = (Vec::new(), 0);
        for entry in entries {
            let mut time = 0;
            for &record in entry {
                match record {
                    Record::Echo { seat, echo } => bridge.note_echo(seat, echo),
                    Record::Born(born) => time = born.unwrap_or(0),
                    Record::Read(read) => time = read,
                    Record::Rows { first, last, bytes } => {
                        if first {
                            (batch, first_time) = (Vec::new(), time);
                        }
                        batch.extend_from_slice(bytes);
                        if last {
                            self.push_batch(&batch, first_time, &bridge)?;
                        }
                    }
                    _ => {}
                }
            }
        }
        for (buffer, head) in heads.into_iter().enumerate() {
            if self.rings[buffer].head() > head {
                self.flows[buffer].replay_up_to(self.rings[buffer].head());
                self.rings[buffer].rewind_to(head);
            }
        }
        Some(())
    }

    fn push_batch(&mut self, mut bytes: &[u8], mut time: Code, bridge: &Bridge) -> Option<()> {
        let mut tick: Tick = 0;
        while !bytes.is_empty() {
            let buffer: usize = bytes.number()?;
            tick = tick.checked_add(bytes.number()?)?;
            if let Some(dated) = buffer.checked_sub(self.rings.len()) {
                self.rings.get(dated)?;
                time = time.checked_add(bytes.number()?)?;
                let lag = bytes.number::<u64>()?.checked_sub(1);
                let oldest =
                    lag.map_or(Stamp::UNKNOWN, |it| bridge.stamp(time.wrapping_sub_unsigned(it)));
                self.rings.stamp_late(
                    dated,
                    tick,
                    Stamps { same_tick: bridge.stamp(time), oldest },
                );
                continue;
            }
            let Source::Stage(_) = self.sources.get(buffer)? else { return None };
            let ring = &self.rings[buffer];
            let width = ring.width();
            if tick == ring.head() && !ring.is_full() {
                self.rings.repeat_last(buffer);
                let mut row = self.rings.push(buffer);
                take_row(&mut bytes, width, |column, value| row.set(column, value))?;
                self.sum_last_row(buffer);
            } else {
                take_row(&mut bytes, width, |_, _| {})?;
            }
        }
        Some(())
    }
}
