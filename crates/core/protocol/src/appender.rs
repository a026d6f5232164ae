//! Packs records into log entries, and gives each entry the place that a restart reads from.

use crate::age::{Code, Dial, Stamp};
use crate::entry::LogAges;
use crate::entry::{Encoder, MAX_RECORD, Record};
use crate::gate::Tips;
use crate::ring::Tick;
use alloc::boxed::Box;
use core::time::Duration;
use port::bytes::MAX_VARINT;
use quorum::{MAX_ENTRY, Writer};

#[derive(Clone, Debug)]
pub struct Appender {
    pub writer: Writer,
    pub ages: LogAges,
    pub tips: Tips,
    /// How many safe values have been latched in place of a reading.
    pub substitutes: u64,
    /// The entry being filled. The writer always has room for it.
    open: Box<Encoder>,
    /// Whether inputs are dated, for a standby.
    pub dates_inputs: bool,
    /// The earliest reading among the open entry's inputs that are not dated yet.
    undated: Option<Stamp>,
    /// The first piece of the newest whole snapshot, or 0.
    replay_from: u64,
    room: usize,
    /// Of all entries that this boot has appended.
    bytes: u64,
    /// The buffer and tick of a sign of two histories, and the first entry that was appended after it.
    sign: Option<((usize, Tick), u64)>,
}

impl Appender {
    pub const MAX_PIECE: usize = MAX_ENTRY - 1;

    pub fn new(writer: Writer, dial: Dial) -> Self {
        Self {
            writer,
            ages: LogAges::new(dial),
            tips: Tips::new(),
            substitutes: 0,
            open: Box::default(),
            dates_inputs: false,
            undated: None,
            replay_from: 0,
            room: 0,
            bytes: 0,
            sign: None,
        }
    }

    /// Asks the cache for the ends of the log.
    #[inline]
    pub fn warm(&self) {
        self.writer.warm();
        self.tips.warm();
        self.open.warm();
    }

    /// Call it once the writer has started, and before the first record.
    pub fn resume(&mut self) {
        self.tips.clear();
        self.sign = None;
        self.ages.resume();
        self.replay_from = self.writer.replay().last().map_or(0, |(_, entry)| entry.replay_from);
    }

    #[inline]
    pub fn count_room(&mut self) {
        self.room = self.writer.room();
    }

    pub fn committed(&self) -> u64 {
        self.writer.committed()
    }

    /// The index of the entry that the next record goes into.
    pub fn next_index(&self) -> u64 {
        self.writer.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn has_room(&self) -> bool {
        self.room > 0
    }

    /// Whether records of so many bytes fit, however [`Self::keep_together`] parts them.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.room >= 2 + 2 * bytes / (MAX_ENTRY - MAX_RECORD)
    }

    /// Begins a new entry, if the next `bytes` fit one but not the one that is open.
    pub fn keep_together(&mut self, bytes: usize) {
        let room = MAX_ENTRY - MAX_RECORD;
        if bytes <= room && self.open.length() + bytes > room {
            self.flush();
        }
    }

    /// Adds a record, and returns the index of its entry.
    #[cold]
    #[inline(never)]
    pub fn record(&mut self, record: Record) -> u64 {
        self.push(record)
    }

    #[inline(always)]
    fn push(&mut self, record: Record) -> u64 {
        let index = self.next_index();
        self.open.push(record);
        self.flush_if_full();
        index
    }

    #[inline(always)]
    fn flush_if_full(&mut self) {
        if self.open.length() > MAX_ENTRY - MAX_RECORD {
            core::hint::cold_path();
            self.flush();
        }
    }

    /// The same for an input, which was read no earlier than `read`.
    #[inline(always)]
    pub fn input(&mut self, input: Record, read: Stamp) -> u64 {
        if self.dates_inputs {
            self.undated = Some(self.undated.map_or(read, |it| it.min(read)));
        }
        self.push(input)
    }

    /// Dates the inputs so far, apart from later ones. Returns the open entry's [time](Encoder::time).
    #[inline]
    pub fn date_inputs(&mut self) -> Code {
        self.put_date();
        self.flush_if_full();
        self.open.time()
    }

    /// After an input of unknown age, the rest of its entry has no date either.
    #[inline(always)]
    fn put_date(&mut self) {
        if self.undated.is_some() {
            self.put_read();
        }
    }

    #[inline(never)]
    fn put_read(&mut self) {
        if let Some(time) = self.undated.and_then(|it| self.ages.code(it))
            && self.open.length() + MAX_VARINT <= MAX_ENTRY
        {
            self.undated = None;
            self.open.push(Record::Read(time));
        }
    }

    /// Call it only while it [has room](Self::has_room).
    pub fn repeat_echoes(&mut self) {
        self.ages.repeat_echoes(&mut self.open);
    }

    /// The same for an output, whose readings were taken no earlier than `born`.
    #[inline(always)]
    pub fn output(&mut self, (output, tick, bits): (u32, u64, u64), born: Stamp) -> u64 {
        self.ages.date(born, &mut self.open);
        self.push(Record::Output { output, tick, bits })
    }

    /// Whether an entry has been committed that is later than the first call with this `sign`. No successor had been
    /// elected at that call, then. Call it only while no entry is open.
    pub fn has_led_since(&mut self, sign: (usize, Tick)) -> bool {
        let entry = self.sign.filter(|it| it.0 == sign).map_or(self.next_index(), |it| it.1);
        self.sign = Some((sign, entry));
        self.committed() > entry
    }

    /// Makes sure that there is an entry, if an echo waits for a [roll call](crate::age::RollCall) or a sign waits for
    /// [a commit](Self::has_led_since).
    #[inline]
    pub fn call_roll(&mut self, clock: impl Fn() -> Duration) {
        if self.sign.is_some_and(|(_, entry)| entry == self.next_index()) && self.has_room() {
            self.record(Record::Born(None));
        }
        if self.ages.calls.is_due() && self.has_room() {
            let entry = self.record(Record::Born(None));
            self.ages.calls.open(entry, clock());
        }
    }

    /// Ends the open entry with a batch of rows, after [`Self::date_inputs`], unless that would take over half the room.
    #[inline]
    pub fn rows(&mut self, mut batch: &[u8]) {
        if self.room < 2 * (2 + batch.len() / Self::MAX_PIECE) {
            return;
        }
        let mut first = true;
        while !batch.is_empty() {
            let fits = batch.len().min(Self::MAX_PIECE - self.open.length());
            let bytes = batch.split_off(..fits).expect("it has as many");
            self.open.push(Record::Rows { first, last: batch.is_empty(), bytes });
            self.flush();
            first = false;
        }
    }

    /// Adds a piece as an entry of its own. The last of a whole snapshot gives the index of its first.
    pub fn piece(&mut self, piece: Record, completes: Option<u64>) -> u64 {
        assert!(self.open.bytes().is_empty(), "a snapshot follows every record that it covers");
        let index = self.next_index();
        self.replay_from = completes.unwrap_or(self.replay_from);
        self.open.push(piece);
        self.flush();
        index
    }

    #[inline(never)]
    pub fn flush(&mut self) {
        if self.open.length() > 0 {
            self.put_date();
            self.undated = None;
            self.writer.append(self.open.bytes(), self.replay_from);
            self.bytes += self.open.length() as u64;
            self.open.clear();
            self.count_room();
        }
    }
}
