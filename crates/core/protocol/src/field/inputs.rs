//! The controller's end of the sensor cells: whole scans, their leases, and safe values.
//!
//! An [alarm](Watch) is held until the safe value is committed at some later tick, so neither a stall
//! nor a restart can miss it.
//!
//! An input has *failed* once its instance has itself had a number of triggers with no good reading.
//! Only then does its safe value stand in. Time in which the instance did not run does not count,
//! since the driver may have been held up with it.

use super::cells::{INPUTS_PER_CELL, Point, READ_ATTEMPTS, Receipt, Shape, take_time};
use super::line::{LONG_AGO, Line};
use super::question::{Answers, Questions, Word};
use super::silence::show_beat;
use super::{Clocks, FieldImage, PROBATION, SAME_TRAIN};
use crate::appender::Appender;
use crate::engine::{Engine, Scanned};
use crate::offer::Offer;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::{MAX_PAYLOAD, Port};
use quorum::{Epoch, Note, Writer};

/// So many times as long as for a reading, a leader waits for a better standby to be elected. That covers
/// the slowest disks. It is spent in vain only if the standby has died since its last note.
const ELECTION: u32 = 10;
/// The same as a divisor, for the first note that a new leader gets from its standby.
const FIRST_NOTE: u32 = 4;

#[derive(Clone, Debug)]
pub struct Inputs {
    shape: Shape,
    lines: Vec<Line>,
    /// A scan while it is being read.
    staged: Vec<Point>,
    /// The triggers without a good reading after which an input has failed.
    patience: u32,
    /// Whether the receipts of earlier boots have been read back.
    has_recalled: bool,
    has_new_receipt: bool,
    /// Whether it has stood by since it last had an engine.
    asks: bool,
    /// The triggers for which it still waits for that first note.
    unheard: u32,
    /// The note of a standby that it has waited for in vain, and that may be dead.
    unanswered: Option<Note>,
    /// The standby's last word, and the triggers for which it has held back a tick since that changed.
    steady: (Word, u32),
    clocks: Clocks,
    /// The latest that it has heard of. Until then no recorder may have handed its note on.
    epoch: Epoch,
    questions: Questions,
    answers: Answers,
    word: Word,
    lacks: u16,
    scratch: Vec<u8>,
}

impl Inputs {
    /// `nonce` is random.
    pub fn new(image: &FieldImage, patience: u32, nonce: u64, clocks: Clocks) -> Self {
        Self {
            shape: image.shape(),
            lines: image.inputs.iter().map(Line::new).collect(),
            staged: vec![Point::default(); image.inputs.len()],
            patience,
            has_recalled: false,
            has_new_receipt: false,
            asks: false,
            unheard: 0,
            unanswered: None,
            steady: Default::default(),
            clocks,
            epoch: Epoch::default(),
            questions: Questions::new(nonce, image.inputs.len()),
            answers: Answers::new(image.feeder_lease),
            word: Word::default(),
            lacks: 0,
            scratch: Vec::with_capacity(MAX_PAYLOAD),
        }
    }

    /// Takes each driver's new scan, if all of it is there.
    pub fn sample(&mut self, port: &mut impl Port) {
        let is_first = !core::mem::replace(&mut self.has_recalled, true);
        if is_first {
            self.recall_receipts(port);
        }
        for seat in 0..self.shape.seats() {
            // A driver writes this cell last, so a scan that is not whole yet will change it again.
            if !port.changed(self.shape.scan_cells(seat).end - 1) {
                continue;
            }
            let Some(taken) = (0..READ_ATTEMPTS).find_map(|_| self.stage(seat, port)) else {
                continue;
            };
            for (line, &point) in self.lines.iter_mut().zip(&self.staged) {
                line.hear(seat as u8, point, taken);
            }
        }
        if is_first {
            self.lines.iter_mut().for_each(Line::doubt);
        }
    }

    /// The seat of a driver that has ended shows its last alarms for ever.
    fn recall_receipts(&mut self, port: &mut impl Port) {
        for (cell, lines) in self.shape.receipt_cells().zip(self.lines.chunks_mut(INPUTS_PER_CELL))
        {
            let mut bytes = port.recall(cell).unwrap_or_default();
            lines
                .iter_mut()
                .for_each(|it| it.recall(Receipt::take(&mut bytes).unwrap_or_default()));
        }
    }

    /// Returns when the scan was taken, if all cells are of one.
    fn stage(&mut self, seat: usize, port: &mut impl Port) -> Option<Duration> {
        let mut scan = None;
        let parts = self.shape.scan_cells(seat).zip(self.staged.chunks_mut(INPUTS_PER_CELL));
        for (cell, points) in parts.rev() {
            let mut bytes = port.sample(cell)?;
            let taken = take_time(&mut bytes)?;
            (*scan.get_or_insert(taken) == taken).then_some(())?;
            for point in points {
                *point = Point::take(&mut bytes)?;
            }
        }
        scan
    }

    /// Counts this trigger against each input that has no good reading, whether or not it leads.
    pub fn count_lapses(&mut self, log: &Writer, now: Duration) {
        let stands_by = log.stands_by();
        let (mut unsound, mut is_wanting) = (0, false);
        self.lacks = 0;
        for line in &mut self.lines {
            if line.is_good(now) {
                line.blind = 0;
            } else {
                (line.blind, line.trusted_from) = (line.blind.saturating_add(1), now + PROBATION);
            }
            let had_failed = core::mem::replace(&mut line.has_failed, line.blind > self.patience);
            if line.has_failed && !had_failed && line.safe.is_some() {
                (line.watch.gap, self.has_new_receipt) = (now, true);
            }
            line.defers = false;
            if !line.is_unwatched() {
                line.deferred = 0;
            }
            is_wanting |= line.is_unwatched();
            unsound += u16::from(line.blind > 0 || line.is_unwatched());
            self.lacks += u16::from(line.blind > 0 || stands_by && now < line.trusted_from);
        }
        if is_wanting && !stands_by {
            self.defer(log, unsound);
        }
        self.unheard = self.unheard.saturating_sub(1);
    }

    /// Holds back the substitutes that a takeover would spare. `unsound` counts the inputs that have a
    /// gap, a doubted train or no reading, and the recorders are told of them all while the standby has fewer.
    fn defer(&mut self, log: &Writer, unsound: u16) {
        let (other, word) = (log.other_note(), Word::of_other(log));
        self.steady =
            (word, if word == self.steady.0 { self.steady.1.saturating_add(1) } else { 0 });
        // A train that the standby tells of is in no log, so it need not take over for that one.
        let has_told_all =
            self.steady.1 > self.patience || word.question().is_some_and(|it| it.age() < LONG_AGO);
        let has_gap = word.question().is_some() && !word.is_whole;
        let is_outdone = word.is_whole
            && other != self.unanswered
            && other.is_some_and(|other| other.lacks.inputs < unsound);
        for line in self.lines.iter_mut().filter(|line| line.is_unwatched()) {
            let is_awaited = is_outdone || self.unheard > 0 || line.is_doubted() && !has_gap;
            line.defers = is_awaited && line.deferred < ELECTION * self.patience;
            if is_outdone && line.deferred == ELECTION * self.patience {
                self.unanswered = other;
            }
            line.deferred = if line.defers { line.deferred + 1 } else { u32::MAX };
            let is_settled = has_told_all || !line.is_doubted();
            self.lacks += u16::from(line.defers && is_outdone && is_settled && line.blind == 0);
        }
    }

    /// How many inputs it cannot read, and its word for the other instance.
    pub fn note(&self) -> (u16, Note) {
        (self.lacks, Note { clock: self.clocks.shown(), ..self.word.note() })
    }

    /// Also while it neither leads nor stands by, since the other may lead first.
    pub fn exchange_clocks(&mut self, log: &Writer, now: Duration, clock: impl Fn() -> Duration) {
        // A question that the leader has yet to hear keeps its date.
        if !(self.asks && self.questions.is_open()) {
            let last = core::mem::replace(&mut self.epoch, log.latest());
            self.clocks.renew(now, last != self.epoch);
        }
        self.clocks.hear(log.other_note().map_or(0, |it| it.clock), clock);
    }

    pub fn thaw(&mut self, nonce: u64) {
        self.clocks.thaw(nonce);
    }

    /// The places of the inputs that have no good reading.
    pub fn lacked(&self) -> impl Iterator<Item = usize> {
        (0..self.lines.len()).filter(|&at| self.lines[at].blind > 0)
    }

    /// Whether an input that it reads has a gap with no receipt.
    pub fn holds_gap(&self) -> bool {
        self.lines.iter().any(|line| line.blind == 0 && !line.watch.gap.is_zero())
    }

    /// For an engine that has just taken over the log, in which uncommitted latches may be lost.
    pub fn connect(
        &mut self,
        engine: &mut Engine,
        image: &FieldImage,
        log: &Writer,
        (is_paired, now): (bool, Duration),
    ) {
        self.unheard = if is_paired { self.patience / FIRST_NOTE } else { 0 };
        self.steady = Default::default();
        (self.asks, self.word, self.has_new_receipt) = (false, Word::default(), true);
        (self.answers, self.unanswered) = (Answers::new(image.feeder_lease), None);
        let is_new = log.replay().all(|(_, entry)| entry.payload.is_empty());
        for line in &mut self.lines {
            let (sensor, ring) = engine.sensor(line.buffer);
            // The other instance may have latched that tick anew, and a new era hides who did. So two go by the log's times.
            let is_logged = |tick| tick < sensor.logged(ring) as u64 && !is_paired;
            if line.tick.is_some_and(is_logged) {
                line.settle();
            }
            line.take_back();
            let [told, own] = sensor.trains.map(|at| self.clocks.time_of(at, now));
            line.logged = told.max(own).unwrap_or_default();
            (line.latched, line.dated) = Default::default();
            let is_covered =
                line.logged.as_millis() >= line.watch.same_from.max(line.watch.gap).as_millis();
            if !line.watch.train.is_zero() && !line.logged.is_zero() && is_covered {
                line.watch.settle(line.watch.alarm());
            }
            // The other instance has logged the last one, or may have in an earlier plan's log.
            let has_reason =
                own.is_none() && (sensor.trains != [0; 2] || is_new && sensor.has_past(ring));
            line.doubted
                .take_if(|_| !is_paired || !has_reason && now <= line.watch.seen + LONG_AGO);
            (line.deferred, line.untold, sensor.seat) = (0, line.watch.train, Some(line.seat));
        }
        let scanned = |input: &super::FieldInput| Scanned {
            buffer: input.buffer as usize,
            continues: input.declared.continues,
        };
        engine.connect_field(image.inputs.iter().map(scanned).collect());
    }

    /// Tells each sensor what it may latch at this trigger.
    pub fn offer(&mut self, engine: &mut Engine) {
        // The rest of a scan waits with a reading that does, or that would take their ticks from later scans.
        let mut waiting_seats = 0u32;
        for line in &mut self.lines {
            let (sensor, ring) = engine.sensor(line.buffer);
            // Nothing was to be watched before an input's first tick.
            if !line.watch.gap.is_zero() && line.watch.train.is_zero() && !sensor.has_past(ring) {
                line.watch.settle(line.watch.gap);
                (line.defers, self.has_new_receipt) = (line.defers && line.has_failed, true);
            }
            waiting_seats |= u32::from(line.defers && line.blind == 0) << line.seat;
        }
        for line in &self.lines {
            let sensor = engine.sensor(line.buffer).0;
            let waits = waiting_seats >> line.seat & 1 == 1;
            let good = line.reading.filter(|_| line.blind == 0 && !waits);
            let is_held = line.watch.alarm() > line.pending;
            let has_failed = line.has_failed && !line.defers;
            (sensor.seat, sensor.has_answered) = (Some(line.seat), false);
            sensor.offer = good.map(|(bits, _)| Offer::Level(bits));
            sensor.offered_at = good.map(|(_, taken)| taken);
            sensor.substitute = (line.safe)
                .filter(|&safe| good.map_or(has_failed, |(bits, _)| is_held && bits != safe));
        }
    }

    /// For the instance that leads, before it latches and after. It dates a train's first tick, and its last
    /// before any other follows. So a log that is cut off anywhere has the train's time, or ends within it.
    pub fn date_trains(&mut self, engine: &mut Engine, log: &mut Appender, now: Duration) {
        for line in &mut self.lines {
            let sensor = engine.sensor(line.buffer).0;
            let (has_latched, is_there) = (sensor.first_read.is_some(), line.reads_safe());
            let has_come = has_latched && line.watch.train > line.pending;
            if has_come || has_latched && is_there {
                line.latched = line.watch.train.max(now.saturating_sub(SAME_TRAIN));
            }
            if line.latched > line.dated
                && (has_come || !is_there)
                && sensor.log_train(
                    self.clocks.own(line.latched),
                    self.clocks.others(line.latched),
                    log,
                )
            {
                line.dated = line.latched;
            }
        }
    }

    /// For the instance that leads, after its last entry of this trigger.
    pub fn follow_log(
        &mut self,
        engine: &mut Engine,
        log: &Appender,
        clock: impl Fn() -> Duration,
    ) {
        let carrier = log.next_index();
        for line in &mut self.lines {
            let sensor = engine.sensor(line.buffer).0;
            let tick = sensor.first_read.take();
            if line.is_pending() && line.carrier <= log.committed() {
                line.settle();
                self.has_new_receipt = true;
            }
            if tick.is_some() && line.pending < line.watch.alarm() {
                (line.pending, line.carrier) = (line.watch.alarm(), carrier);
                (line.tick, self.has_new_receipt) = (tick, true);
            }
        }
        if let Some(question) = Word::of_other(&log.writer).question().or(self.answers.open()) {
            self.has_new_receipt |=
                self.answers.hear(question, &mut self.lines, &self.clocks, clock);
        }
        self.word = self.answers.word(&self.lines, log.writer.epoch());
    }

    /// For an instance that stands by. It holds its alarms until the leader has logged them.
    pub fn follow_leader(&mut self, log: &Writer, now: Duration) {
        if !core::mem::replace(&mut self.asks, true) {
            self.questions.withdraw();
            self.lines.iter_mut().for_each(Line::take_back);
            self.has_new_receipt = true;
        }
        if let Some(answer) = Word::of_other(log).answer() {
            self.has_new_receipt |= self.questions.hear(answer, &mut self.lines);
        }
        self.has_new_receipt |= self.questions.share(log, &mut self.lines, now);
        let is_repeat = self.questions.must_repeat();
        if self.questions.ask(&mut self.lines, now) {
            self.clocks.date_question(now, is_repeat);
        }
        let is_whole = |it: &Line| it.blind > 0 || it.watch.gap.is_zero();
        self.word = self.questions.word(self.lines.iter().all(is_whole));
    }

    /// Before the recorders are shown what the receipts speak of, since the next boot goes by them.
    pub fn show_receipts(&mut self, port: &mut impl Port, now: Duration) {
        show_beat(port, now);
        if core::mem::take(&mut self.has_new_receipt) {
            self.shape.show_receipts(port, &mut self.scratch, |at| self.lines[at].receipt());
        }
    }
}
