//! A driver's scans of one controller's inputs. This is where trains and lapses are counted.
//!
//! A driver may be given scans that are older than its watch, as from a pipe. Their trains are another's to count.

use super::cells::{INPUTS_PER_CELL, Point, READ_ATTEMPTS, Shape, THAW, take_time};
use super::{LEASE, Relayed, TICK, Watch, patience};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::Port;

/// Any longer silence between two scans is a lapse, even if the whole machine stood still.
pub const LONGEST_SILENCE: Duration = Duration::from_millis(500);

/// When a driver writes a scan.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub at: Duration,
    /// On a clock that stands still while the driver's process does.
    pub running: Duration,
}

/// Makes one driver's scans. It must be the only one in its seat.
#[derive(Clone, Debug)]
pub struct Scanner {
    shape: Shape,
    seat: usize,
    /// For the watches that it begins.
    boot: u64,
    /// Those count no train in a scan from before this.
    source_since: Duration,
    /// After so long with no scan, a running instance has stopped waiting for one.
    longest_wait: Duration,
    /// When the last scan was taken.
    taken: Duration,
    lines: Vec<Line>,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Line {
    safe: Option<u64>,
    /// As of the last scan. Another driver's is passed on, since this one's scans may replace its cells.
    point: Option<Point>,
    /// What the next scan reads, if it names the input.
    next: Option<u64>,
    /// Of the readings that were passed over before that: whether the first was the safe value, and a watch from it on.
    passed: Option<(bool, Watch)>,
    /// The watch that this driver has kept in other cells, until its first scan in these.
    resumed: Option<Watch>,
    /// No train counts in a scan from before this.
    counts_from: Duration,
    /// For a link, which has no watch.
    relayed: Option<Relayed>,
}

impl Line {
    fn is_own(&self) -> bool {
        self.point.is_some_and(|it| it.bits.is_some())
    }
}

impl Scanner {
    /// `safe` has each field input's safe value, in the order of the cells. `boot` is random. Its host has been a
    /// source of these inputs since `source_since`.
    pub fn new(
        shape: Shape,
        (seat, boot): (usize, u64),
        (is_paired, source_since): (bool, Duration),
        safe: impl Iterator<Item = Option<u64>>,
    ) -> Self {
        let lines = Vec::from_iter(safe.map(|safe| Line { safe, ..Line::default() }));
        assert!(seat < shape.seats() && lines.len() == shape.inputs);
        let wait = patience((LEASE.as_millis() / TICK.as_millis()) as u32, is_paired);
        let longest_wait = LEASE + TICK * (wait + 1);
        let (taken, scratch) = Default::default();
        Self { shape, seat, boot, source_since, longest_wait, taken, lines, scratch }
    }

    /// With the time from which it counts. None unless the input is this driver's.
    pub fn watch(&self, input: usize) -> Option<(Watch, Duration)> {
        let line = &self.lines[input];
        line.point.filter(|_| line.is_own()).map(|it| (it.watch, line.counts_from))
    }

    /// Goes on with the watch that this driver has kept in other cells.
    pub fn resume(&mut self, input: usize, (watch, counts_from): (Watch, Duration)) {
        (self.lines[input].resumed, self.lines[input].counts_from) = (Some(watch), counts_from);
    }

    /// No scan from before this may be [passed over](Self::pass_over), nor the first that names an input.
    pub fn counts_from(&self) -> Duration {
        self.lines.iter().map(|it| it.counts_from).max().unwrap_or_default()
    }

    /// Gives the next scan a reading.
    pub fn read(&mut self, input: usize, bits: u64) {
        self.lines[input].next = Some(bits);
    }

    /// Counts any train in the reading that the next scan has, since a later scan's is about to replace it unshown.
    pub fn pass_over(&mut self, input: usize) {
        let Line { safe, next: next @ Some(_), passed, .. } = &mut self.lines[input] else {
            return;
        };
        let reads_safe = safe == next;
        passed.get_or_insert((reads_safe, Watch::begin(0, reads_safe))).1.scan(reads_safe);
    }

    /// Gives the next scan a link's reading.
    pub fn relay(&mut self, input: usize, relayed: Relayed) {
        (self.lines[input].next, self.lines[input].relayed) = (Some(relayed.bits), Some(relayed));
    }

    /// Ends a scan whose readings were all true at `taken` or later, and shows it. Those left out are kept.
    /// The `last` scan may have gone to other cells. With no `port`, it only counts.
    pub fn write(
        &mut self,
        mut port: Option<&mut impl Port>,
        taken: Duration,
        [last, next]: [Written; 2],
    ) {
        let mut has_lapsed = next.running.saturating_sub(last.running) > self.longest_wait
            || next.at > last.at + LONGEST_SILENCE;
        if let Some(port) = &mut port {
            let thawed = port.news(THAW).and_then(|mut bytes| take_time(&mut bytes));
            has_lapsed |= thawed.is_some_and(|time| time + LONGEST_SILENCE > last.at);
            if self.lines.iter().any(|line| line.next.is_some() && !line.is_own()) {
                let found = self.lines.iter_mut().zip(latest_points(self.shape, *port));
                for (line, point) in found.filter(|it| !it.0.is_own()) {
                    line.point = point.map(|it| Point { bits: None, source: None, ..it });
                }
            }
        }
        // The time also tells the cells of one scan from those of the next.
        self.taken = taken.max(self.taken + Duration::from_nanos(1));
        for line in &mut self.lines {
            let resumed = line.resumed.take();
            let Some(bits) = line.next.take().or(line.point.and_then(|it| it.bits)) else {
                continue;
            };
            if let Some(Relayed { dated, .. }) = line.relayed {
                let (born, source) = dated.unzip();
                let (watch, taken) = (Watch::default(), born.unwrap_or_default());
                line.point =
                    Some(Point { bits: Some(bits), watch, taken, written: next.at, source });
                continue;
            }
            let reads_safe = line.safe == Some(bits);
            let (first, mut since) =
                line.passed.take().unwrap_or((reads_safe, Watch::begin(0, reads_safe)));
            since.scan(reads_safe);
            let (mut watch, has_lapsed) = match (resumed, line.point) {
                (Some(watch), _) => (watch, has_lapsed),
                (_, Some(own)) if line.is_own() => {
                    (own.watch, has_lapsed || taken > own.taken + LONGEST_SILENCE)
                }
                (_, Some(inherited)) if taken < inherited.taken => {
                    (line.next, line.counts_from) = (Some(bits), inherited.taken);
                    continue;
                }
                (_, Some(inherited)) => (inherited.watch, next.at >= inherited.taken + LEASE),
                (None, None) => {
                    line.counts_from = self.source_since;
                    (Watch::begin(self.boot, first), false)
                }
            };
            watch.lapses += u64::from(has_lapsed && line.safe.is_some());
            if taken >= line.counts_from {
                watch.scan(first);
                watch.count += since.count;
            }
            watch.reads_safe = reads_safe;
            line.point = Some(Point {
                bits: Some(bits),
                watch,
                taken: self.taken,
                written: next.at,
                source: None,
            });
        }
        let Some(port) = port else { return };
        for (cell, lines) in
            self.shape.scan_cells(self.seat).zip(self.lines.chunks(INPUTS_PER_CELL))
        {
            self.scratch.clear();
            Point::put_all(
                [self.taken, next.at],
                lines.iter().map(|it| it.point),
                &mut self.scratch,
            );
            port.show(cell, &self.scratch);
        }
    }
}

/// For each input, the latest that any driver has written of it. `port` is a driver's side.
pub fn latest_points(shape: Shape, port: &mut impl Port) -> Vec<Option<Point>> {
    let mut all = vec![None; shape.inputs];
    for seat in 0..shape.seats() {
        for (cell, known) in shape.scan_cells(seat).zip(all.chunks_mut(INPUTS_PER_CELL)) {
            let found = &mut [None; INPUTS_PER_CELL][..known.len()];
            (0..READ_ATTEMPTS).find_map(|_| Point::take_all(port.recall(cell)?, found));
            for (known, found) in known.iter_mut().zip(found) {
                *known = found.filter(|it| it.replaces(*known)).or(*known);
            }
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    struct NoPort;

    impl Port for NoPort {
        fn changed(&self, _: usize) -> bool {
            false
        }

        fn sample(&mut self, _: usize) -> Option<&[u8]> {
            None
        }

        fn show(&mut self, _: usize, _: &[u8]) {}
    }

    /// The trains that a driver counts in a backlog. It has a scan for each tenth of a second, with trains in those of
    /// 0.2, 0.5 and 0.6, and 0.8 s. Its `predecessor` had this watch at this time.
    fn counted(source_since_ms: u64, predecessor: Option<(Watch, u64)>) -> u64 {
        let (shape, ms) = (Shape { inputs: 1, streams: 0, links: 0 }, Duration::from_millis);
        let mut scanner =
            Scanner::new(shape, (0, 7), (false, ms(source_since_ms)), [Some(1)].into_iter());
        scanner.lines[0].point = predecessor.map(|(watch, at)| Point {
            bits: None,
            watch,
            taken: ms(at),
            written: ms(at),
            source: None,
        });
        let written = Written { at: ms(1_000), running: ms(1_000) };
        for (at, bits) in (0..).step_by(100).zip([0, 0, 1, 0, 0, 1, 1, 0, 1, 0]) {
            scanner.read(0, bits);
            scanner.write(None::<&mut NoPort>, ms(at), [written; 2]);
        }
        scanner.watch(0).unwrap().0.count
    }

    #[test]
    fn a_new_source_counts_just_the_trains_that_begin_once_its_host_is_one() {
        assert_eq!([0, 150, 250, 450, 550, 850].map(|it| counted(it, None)), [3, 3, 2, 2, 1, 0]);
    }

    #[test]
    fn a_successor_neither_repeats_nor_loses_a_train_wherever_its_predecessor_has_ended() {
        let ends =
            [(150, 0, false), (250, 1, true), (450, 1, false), (510, 2, true), (750, 2, false)];
        for (at, count, reads_safe) in ends {
            let watch = Watch { count, ..Watch::begin(3, reads_safe) };
            assert_eq!(counted(0, Some((watch, at))), 3, "{at} ms");
        }
    }
}
