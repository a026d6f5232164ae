//! A driver's end of one controller's field cells.
//!
//! Its port is the controller's, the other way round: it shows what the controller samples.

use super::cells::{
    BELL, FALLS_SHOWN, INPUTS_PER_CELL, Point, Receipt, STREAMS_PER_CELL, Shape, put_time,
    take_time,
};
use super::silence::Silences;
use super::{LEASE, Saved, Survey, Watch, Written};
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;
use port::bytes::{Put, Take};

/// Makes one driver's scans. It must be the only one in its seat.
#[derive(Clone, Debug)]
pub struct Scanner {
    shape: Shape,
    seat: usize,
    /// When the last scan was taken.
    taken: Duration,
    lines: Vec<Line>,
    silences: Silences,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Line {
    safe: Option<u64>,
    /// As of the last scan.
    point: Point,
    /// What the next scan reads, if it names the input.
    next: Option<u64>,
    /// A first reading that is written before this time leaves no gap.
    watched_until: Duration,
}

impl Scanner {
    /// `safe` has each field input's safe value, in the order of the cells.
    pub fn new(
        shape: Shape,
        seat: usize,
        is_paired: bool,
        safe: impl Iterator<Item = Option<u64>>,
    ) -> Self {
        let lines = Vec::from_iter(safe.map(|safe| Line { safe, ..Line::default() }));
        assert!(seat < shape.seats() && lines.len() == shape.inputs);
        let silences = Silences::new(is_paired);
        Self { shape, seat, taken: Duration::ZERO, lines, silences, scratch: Vec::new() }
    }

    /// For an input that it has read.
    pub fn watch(&self, input: usize) -> Watch {
        self.lines[input].point.watch
    }

    /// Goes on with the watch that this driver has kept in other cells.
    pub fn resume(&mut self, input: usize, watch: Watch) {
        self.lines[input].watched_until = Duration::MAX;
        self.lines[input].learn(watch);
    }

    /// Gives the next scan a reading.
    pub fn read(&mut self, input: usize, bits: u64) {
        self.lines[input].next = Some(bits);
    }

    /// Call it before each new scan is written. The `last` may have gone to other cells.
    pub fn judge_silence(&mut self, port: Option<&mut impl Port>, last: Written, next: Written) {
        if self.silences.is_break(port, last, next) {
            for line in self.lines.iter_mut().filter(|line| line.point.bits.is_some()) {
                line.learn(Watch { gap: next.at, ..Watch::default() });
            }
        }
    }

    /// Ends a scan whose readings were all true at `taken` or later, and shows it. Those left out are
    /// kept. With no `port`, its alarms are only held.
    pub fn write(&mut self, mut port: Option<&mut impl Port>, taken: Duration, now: Duration) {
        if let Some(port) = &mut port {
            self.take_receipts(*port);
            if self.lines.iter().any(|line| line.next.is_some() && line.point.bits.is_none()) {
                self.inherit(*port);
            }
        }
        // The time also tells the cells of one scan from those of the next.
        self.taken = taken.max(self.taken + Duration::from_nanos(1));
        for line in self.lines.iter_mut() {
            let (Line { safe, point, .. }, now) = (*line, now.max(self.taken));
            line.point.bits = line.next.take().or(point.bits);
            let (Some(safe), Some(bits), watch) = (safe, line.point.bits, &mut line.point.watch)
            else {
                continue;
            };
            if point.bits.is_none() && now >= line.watched_until {
                watch.gap = now;
            }
            if bits == safe {
                // The first scan of a watch that is resumed is the last one from the other cells.
                let is_repeat = line.watched_until == Duration::MAX && watch.seen >= taken;
                if !point.bits.map_or(is_repeat, |last| last == safe) {
                    watch.raise_read(now);
                }
                watch.seen = watch.seen.max(self.taken);
            }
        }
        port.into_iter().for_each(|port| self.show(port));
    }

    /// Takes on what other drivers have left, before a scan in their seat replaces it.
    fn inherit(&mut self, port: &mut impl Port) {
        for (line, found) in self.lines.iter_mut().zip(Survey::take(self.shape, port)) {
            line.watched_until = found
                .read
                .map_or(line.watched_until, |taken| line.watched_until.max(taken + LEASE));
            line.point.inherited = line.point.inherited.max(found.read.unwrap_or_default());
            line.learn(found.watch);
        }
    }

    fn show(&mut self, port: &mut impl Port) {
        let parts = self.lines.chunks(INPUTS_PER_CELL);
        for (cell, lines) in self.shape.scan_cells(self.seat).zip(parts) {
            self.scratch.clear();
            put_time(&mut self.scratch, self.taken);
            lines.iter().for_each(|line| line.point.put(&mut self.scratch));
            port.show(cell, &self.scratch);
        }
    }

    /// Drops the alarms that are committed, and takes on those that the instance has raised.
    pub fn take_receipts(&mut self, port: &mut impl Port) {
        for (cell, lines) in self.shape.receipt_cells().zip(self.lines.chunks_mut(INPUTS_PER_CELL))
        {
            let Some(mut bytes) = port.news(cell) else { continue };
            for line in lines {
                line.learn(Receipt::take(&mut bytes).unwrap_or_default().watch);
            }
        }
    }
}

impl Line {
    fn learn(&mut self, watch: Watch) {
        if self.safe.is_some() {
            self.point.watch = self.point.watch.merged(watch);
        }
    }
}

/// A lamp's fall to its safe value: the stream's position in the controller's program, and the time.
pub type Fall = (usize, Duration);

/// What the bell shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bell {
    /// Since the port was made.
    pub falls: u64,
    /// The latest, for the host's record of events. Some may be from before the port was made.
    pub latest: Vec<Fall>,
}

impl Bell {
    /// `port` is a driver's side.
    pub fn recall(port: &mut impl Port) -> Self {
        let mut bytes = port.recall(BELL).unwrap_or_default();
        let falls = bytes.number().unwrap_or(0);
        let fall = || Some((bytes.number()?, take_time(&mut bytes)?));
        Self { falls, latest: core::iter::from_fn(fall).collect() }
    }

    /// Adds this to what the bell shows, and has the controller fill its output cells from now on. No other
    /// driver may ring meanwhile.
    pub fn ring(&self, port: &mut impl Port) {
        let (mut all, mut payload) = (Self::recall(port), Vec::new());
        all.latest.extend(&self.latest);
        payload.put(all.falls + self.falls);
        for &(place, time) in &all.latest[all.latest.len().saturating_sub(FALLS_SHOWN)..] {
            payload.put(place);
            put_time(&mut payload, time);
        }
        port.show(BELL, &payload);
    }
}

/// Visits the values in each output cell that has changed, with their stream's position in the
/// controller's program. Most have been visited before.
pub fn sample_outputs(shape: Shape, port: &mut impl Port, mut visit: impl FnMut(usize, Saved)) {
    for (cell, first) in shape.output_cells().zip((0..).step_by(STREAMS_PER_CELL)) {
        let Some(mut bytes) = port.news(cell) else { continue };
        for stream in first..shape.streams.min(first + STREAMS_PER_CELL) {
            Saved::take_run(&mut bytes, |saved| visit(stream, saved));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cells that nobody reads.
    struct Unread;

    impl Port for Unread {
        fn changed(&self, _: usize) -> bool {
            false
        }

        fn sample(&mut self, _: usize) -> Option<&[u8]> {
            None
        }

        fn show(&mut self, _: usize, _: &[u8]) {}
    }

    fn scanner() -> Scanner {
        Scanner::new(Shape { inputs: 1, streams: 0 }, 0, false, [Some(1)].into_iter())
    }

    #[test]
    fn a_train_dates_from_its_write_however_old_its_scan_counts() {
        let ms = Duration::from_millis;
        let mut scanner = scanner();
        scanner.read(0, 1);
        scanner.write(Some(&mut Unread), ms(1_000), ms(5_001));
        assert_eq!(scanner.watch(0).arrival(), ms(5_001));
    }

    #[test]
    fn a_train_that_is_logged_and_still_there_raises_no_alarm_in_new_cells() {
        let ms = Duration::from_millis;
        let write = |scanner: &mut Scanner, bits, taken, now| {
            scanner.read(0, bits);
            scanner.write(Some(&mut Unread), ms(taken), ms(now));
            scanner.watch(0)
        };
        let mut watch = write(&mut scanner(), 1, 1_000, 1_001);
        watch.settle(ms(1_001));
        let mut next = scanner();
        next.resume(0, watch);
        assert!(write(&mut next, 1, 1_000, 1_010).alarm().is_zero());
        assert!(write(&mut next, 0, 1_000, 1_011).alarm().is_zero());
        assert_eq!(write(&mut next, 1, 1_000, 1_012).alarm(), ms(1_012));
    }
}
